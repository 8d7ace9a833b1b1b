# Many senders passed a limit several times over

Two independent testers (models) found it, with no fault. Three gateways served 12 MiB/s under a limit of 4, and 40 workstations 8 MiB/s under a limit of 1.

## Cause

The ledger forgot all debt beyond 20 s, so that an absurd report could stop nobody for long. But honest senders pay afterwards, and one request from each can add up to more. Each then got a turn every 20 s, whatever the limit.
[Booking in advance](limits-charged-in-advance.md) made that one request from each connection.

## Fix

The ledger keeps an hour's debt. The 20 s now bound only a report that no sender could make which keeps to its own bucket. Senders of the last release obey any pause, so nothing on the wire changes.

## Tests

`TestALimitHoldsForLargeRequestsAtManyGateways` read three times the limit without the fix. `TestALimitHoldsThoughOneRoundOfItsSendersTakesMinutes` has 400 senders.

## Cost

Each sender's first request still goes at once, and all wait until those are paid for, even if their clients have left.
`attach` is trusted more than before: one that forges many plausible reports can pause the others under its limit for an hour, not 20 s. Changing the limit starts afresh.

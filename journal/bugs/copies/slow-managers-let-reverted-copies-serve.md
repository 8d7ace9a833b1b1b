# Slow managers, or a missed owner, let reverted copies serve

**Found by** a reviewer (a model), in the designs' own lists of what they gave up for speed.

**How it showed.** Every copy of a unit was reverted with its memory, and a read got old data. Either of two things was enough:

- The managers took over 10 ms to answer the gateway, and 20 ms to answer the primary.
- The volume had no owner when the reader came, and its gateway missed the next one.

**Cause.** In both cases the read met no node that remembered the write, though one was in reach.

**Fix.** While the managers are late, the primary [polls the gateways](../../design/polling-the-gateways.md). Readers of a volume with no owner [ask again](../../design/informed-clients.md#readers-ask-again).

**Tests.** `sim/hedging/polled_gateways_test.go`, and `TestAPairIsPutBackBehindAGatewayThatHasJustMissedANewOwner`, which had been marked as a known bug.

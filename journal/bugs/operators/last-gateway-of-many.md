# An attach found its only gateway after the deadline

The manual admitted it, from [the simulation](../../design/changing-gateways.md). An `attach` tries the gateways in turn, and a lap took 20 s, which is longer than the default deadline of 15 s.
With only the last gateway in reach, a write got `EIO` in fleets of 24, 40, 60 and 120. The search for a long route could take the sum past 30 s.

## Fix

- A lap takes 10 s, which leaves 15 s for the longest search.
- A piece that was given back goes to the next gateway as soon as that answers. It used to pause for 100 ms, which is longer than a turn among 120.
- A gateway whose handshake outlasts its turn is still taken when it answers. Otherwise the shorter turns would have hidden every distant one.

`TestAnAttachFindsItsOnlyGatewayWithinTheDeadline` has 60 and 120 gateways, near and distant. `TestAnAttachFindsTheOneGatewayInAFleetThatCanServe` no longer allows its first write to fail.

## Cost

In an outage each waiting workstation shakes hands with up to 12 gateways a second, where it was 6.

## What failed, and what remains

- With the shorter turns alone, a piece was still pausing when the next gateway was ready. So it never went back to the one that hears the leader, which only needed a detour.
- At 2 gateways a second, an outage of 5 s linked an attach to 15 of 20, which `TestAnOutageLinksAnAttachToFewGateways` caught. The pace now leaves out the six that need no turn.
- The lap and the longest search were not run together at full size. [A search now outlasts its turn](../links/search-ended-with-a-turn.md).

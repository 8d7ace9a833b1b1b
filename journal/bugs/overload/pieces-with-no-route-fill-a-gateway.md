# Pieces with no route held up a workstation's healthy ones

**Found by** an independent tester (a model), on real processes. It came with the [pool for workstations](gateway-memory-and-workstations.md), and was never released.

**How it showed.** Two servers died while 24 workstations each had 48 MiB waiting for their units. Reads of healthy units took up to 33 s, and the dead requests had no `EIO` after 50 s.

**Cause.** Each dead piece held its place in the pool for 2 s, and the pieces behind it went unread. `attach` took that time for service, and put its deadline off.

**Fix.** While a sender's connection goes unread, any of its pieces that has no route gives its memory up. A read of one byte stands in for it, and so still prompts a failover and a search.
If that is answered, the sender hears `Stale` and sends the piece again. "No route" means that the primary has been silent for `stall-after`, or that the last word on the unit's reads, or writes, was a refusal.
To give such pieces back at once would be simpler, but `attach` would then send all their data again every 100 ms.

**Tests.** `TestPiecesWithNoRouteHoldUpNoOthersAtAFullGateway`, `TestAWriteThatMadeWayLandsWhenItsRouteReturns`. On real processes the longest healthy read is now 0.5 s, and the last `EIO` comes after 18 s.

**Cost.** Such a write's data crosses the network once more.

**What is left.** By reading: a live primary that cannot serve holds a unit's first request for `stall-after` before it refuses. Many such units each delay a full gateway's sender by that much, once.

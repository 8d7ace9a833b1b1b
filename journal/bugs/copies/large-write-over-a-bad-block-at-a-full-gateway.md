# A large write over a bad block got EIO at a full gateway

**Found by** an independent tester (a model), on real processes. It came with `cedf418`, and was never released.

**How it showed.** A unit was on one copy, which had a bad block. Waiting reads filled the gateway's shared pool. An 8 MiB write that began at the bad block got `EIO` after 15 s. A 4 KiB write there succeeded.

**Cause.** The gateway looks for a route by reading the range's first byte. That read was refused until the other copy returned, which passed for having no route.

**Fix.** That refusal says that the unit serves its other requests. So it now counts as an answer to every read that only looks for a route:
this one, a [stand-in](../overload/pieces-with-no-route-fill-a-gateway.md), and the one that goes before a refused write behind a narrow port. A gateway that hears no leader passes the reason on too.

**Test.** `TestALargeWriteMendsABadBlockAtAFullGateway` gets `EIO` without the fix. On real processes the tester's write now takes 0.1 s. The other two kinds of read have no test at a bad first block.

**Cost.** A large read that begins at such a block now waits in the last pool, as one with a bad block in its middle always did. Through `attach`, the answer can take one turn of a gateway, 2 s.

**Not chosen.** A probe that maps the range and reads no data would also be answered by a server whose disk hangs.

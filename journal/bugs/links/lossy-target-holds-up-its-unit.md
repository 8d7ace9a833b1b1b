# A move to a lossy server holds up its unit

**Open.** **Found by** a developer (a model), on real processes, who asked whether moves share [the stale copy's bug](lossy-stale-copy-holds-up-its-unit.md).

**How it showed.** A server was drained under light writes, and the target lost packets to all other nodes.

- The move ends or goes elsewhere. In the simulation all 10 did within 5 minutes and 15 s. At 35 to 40% loss they ended on the lossy server. At 45 to 50% most went elsewhere after `rebuild-after`. Real processes did both too.
- As it ends, writes can wait, though both current copies are sound. On real processes they waited 19 and 23 s, at 42 and 40% loss, against 0.1 s with no loss. In the simulation they waited up to 58 s.
- No write got `EIO` on real processes. In the simulation writes failed in 1 run of 8, before the target counted.

**Cause.** As for a stale copy: the target is sealed behind its backlog of forwarded writes, and later writes wait for all of that.

**What failed.** Giving up a target whose seal has held a write for a third of the deadline, if the unit has two copies. In the test the longest wait fell from about 50 s to 5 s.
But the filling starts again, and a later seal can land in time. The bad server then counts, and every write waits for it: 20 to 28 s in the simulation behind a port of 128 KiB/s, and up to 10 s on real processes behind a lossy one.
So it moved the wait, and might keep moves over merely busy links from ending. It was taken out again. A fix must keep such a server from being counted at all.

**Test.** `sim` `TestAMoveToALossyServerHoldsUpNoWriter` was then expected to fail. Losses are random, and it showed the bug in 14 runs of 20. It always requires that the drain ends once the link is mended. A later fix made it pass.

**Cost.** No fix, so no cost.

# An only copy that misses `upgrade finish` serves beside its clone

**Open. Found by** an independent tester (a model), on real processes.

**How it shows.** An only copy and one gateway of three are cut off at level 6. `upgrade finish` succeeds, and clones of both start. The clone acknowledges a write, and the original then answers with the older data.

**Cause.** A server asks for a [quorum](../../design/a-quorum-for-each-read.md) only once it has heard of level 7, and the command waits for no server.

**Not tried yet.** The command could stay pending until every server with an only copy has heard, or has been declared lost.

**Test.** `TestAnUpgradeIsNotFinishedUntilEveryOnlyCopyHasHeard` is expected to fail. It shows the command succeed, not the old data: the simulation, which can clone nodes, cannot start at level 6.

**Cost.** None, since nothing has changed.

# A rebuild waits for moves that already run

**Open.** **Found by** an independent tester (a model), on real processes.

**How it showed.** A server was added, and a rebalance began to move large units of the trash to it. Then a disk was lost. A volume in use with 32 KiB of data stayed on one copy for 51 to 57 s, until one of those moves ended. With no rebalance it took 3 s.

**Cause.** The planner counts running moves against `moves-server`, `moves-rack` and `moves-cluster` first, and never takes a slot back. A rebuild waits for its best target, which is the new server too. By reading, a drain's moves do the same.

**What was tried.** To keep a target's last slot for units in use on one copy. The test's rebuilds then all began. But every other move then has one slot fewer than the setting says, which changed the rebalance's transcript.
The senders, the racks and the cluster would each need the same, and a cap of 1 has no slot to keep. It was dropped, since it slows every drain and still leaves cases.

**Not tried.** To pause a running move for the rebuild. Paused moves are resumed before new ones start, so that order would have to change too.

**Test.** `policy` `TestARebuildDoesNotWaitForARebalanceOfTheTrash` was then expected to fail. A later fix made it pass.

**Cost.** No fix, so no cost.

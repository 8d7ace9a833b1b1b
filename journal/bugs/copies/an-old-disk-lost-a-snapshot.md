# A disk from just before a snapshot was trusted

An independent tester (a model) found it on real processes.

**How it showed.** An only copy, or both, came back on a disk from before a snapshot, with no write since. The unit served and took writes. The snapshot gave `EIO`, even if it was locked.

**Cause.** Only a client's write raised the receipts and the floor, by which an old disk is found out.

**Fix.** Each op is a promise or upkeep. A snapshot's cut is a promise: it raises them, and the leader logs each unit's floor before it lists the snapshot. So no report has to arrive in time.
The tester suggested counting every commit. A review (a model) showed that an only copy's empty first write would then pass for a fork, and the right disk be refused.

**Test.** `TestADiskFromBeforeASnapshotIsFoundOut` fails without the fix, for a pair and for an only copy. The tester's script passes with it.

**Cost.** One more entry in the log for each snapshot, after the writes have gone on.

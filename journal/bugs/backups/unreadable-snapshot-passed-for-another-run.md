# `create` claimed that another run had made a backup

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a lost unit had been overwritten, each backup said "Another run has made backup … meanwhile", and that it had finished an interrupted one.

**Cause.** When the unfinished backup of the unreadable snapshot failed again, last night's whole backup passed for one that had overtaken it.

**Fix.** A backup that was whole before the attempt does not excuse an unreadable snapshot.

**Test.** `TestAnUnreadableSnapshotIsNotTakenForAnotherRunsWork`.

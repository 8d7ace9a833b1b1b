# `verify` called a pruned backup damaged

**Found by** an independent tester (a model), on real processes.

**How it showed.** A `prune` ran during a `verify`, which failed and advised a full backup.

**Cause.** It listed once, at its start.

**Fix.** At the end it leaves out, with a note, each damaged backup that is neither listed nor found by name.

**Test.** `TestAVerificationLeavesOutWhatIsPrunedMeanwhile`.

**Cost.** The records are read again if there are faults.

**Later.** That [also excused a disk that was away](verify-took-an-absent-disk-for-a-deletion.md).

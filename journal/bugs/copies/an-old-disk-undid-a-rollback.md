# A disk from before two rollbacks brought the discarded data back

An independent tester (a model) found it on real processes.

**How it showed.** A volume is rolled back, gets a snapshot, and is rolled back to that. An only copy, or both, then came back on a disk from before all three. Reads gave the data that the first rollback had discarded.

**Cause.** Neither a rollback [nor a snapshot](an-old-disk-lost-a-snapshot.md) raised the floor. A copy makes up for a rollback from its record, but that has only the last.

**Fix.** A rollback raises the receipts and the floor too. Until that is reported, a copy can still make up for it, and the snapshot between two rollbacks has its floor in the log at once.
Refusing a rollback to a snapshot that the table lacks was not built: an accepted empty copy would never serve again.

**Tests.** `TestADiskFromBeforeARollbackIsFoundOut` and `TestADiskFromBeforeTwoRollbacksIsFoundOut` fail without the fix. The tester's script passes with it.

**Cost.** A unit whose only disk lacks just one rollback now waits for the right disk or an operator, where it used to repeat the rollback.

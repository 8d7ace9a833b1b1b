# A lost manifest had one witness, or none

**Found by** an independent tester (a model), on real processes.

**How it showed.** Once the next backup was deleted, an old backup's lost manifest passed `verify` as unfinished. So did the latest backup's.

**Cause.** The [first fix](lost-manifest-passed-for-unfinished.md) relied on the record of the backup that followed.

**Fix.** `create` stores an empty mark for each whole backup that lacks one, so also for those of c42e6f0d. Listing the unfinished backups in each record would have left the latest without a witness.

**Test.** `TestALostManifestIsDamageThoughNoRecordNamesItsBackup`, which failed before.

**Cost.** An empty object for each backup, and one more listing whenever the records are read. The next `create` no longer finishes such a backup again: it is damaged until it is deleted.

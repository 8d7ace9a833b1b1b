# A backup that was called full shared a rotten pack

**Found by** an independent tester (a model), on real processes.

**How it showed.** An incremental was interrupted, and its rotten base deleted. `create --full` of the same snapshot finished that incremental, called it full, and kept the rot.

**Cause.** A run that found the base gone cleared `base`, but reused the indexes of the run before it, which named the base's packs.

**Fix.** A run with no base reuses an index only if all its packs are the backup's own. Keeping `base` would also have made the label true, but would have finished a backup with known rot, and then copied everything again.

**Test.** `TestABackupThatIsCalledFullSharesNothing`.

**Cost.** Those segments are copied again.

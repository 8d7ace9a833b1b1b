# A repeated key acted after a refusal

**Found by** an independent tester (a model), on real processes.

**How it showed.** `delete-volume` was refused as in use, and a repeat with the same `Idempotency-Key` destroyed the volume.

**Cause.** The leader refused before the log, which alone remembers keys.

**Fix.** The leader commits every refusal of a keyed command before it answers.

**Test.** `TestARepeatOfADeletionThatWasRefusedAsInUseIsRefused`.

**Cost.** One entry for each such refusal.

**What failed, and what is left.** A restore forgets the keys since the backup, so a repeat across one acts again. To mend that, the servers' catalogs would have to keep the keys. `TestARepeatAcrossARestoreGetsItsFirstOutcome` is expected to fail.

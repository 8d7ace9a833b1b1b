# A repeated key acted after a refusal

**Found by** an independent tester (a model), on real processes.

**How it showed.** `delete-volume` was refused as in use, and a repeat with the same `Idempotency-Key` destroyed the volume.

**Cause.** The leader refused before the log, which alone remembers keys.

**Fix.** The leader commits every refusal of a keyed command before it answers.

**Test.** `TestARepeatOfADeletionThatWasRefusedAsInUseIsRefused`.

**Cost.** One entry for each such refusal.

**Across a restore.** A restore forgot the keys since the backup, so a repeated deletion destroyed a namesake. The servers' catalogs now keep the keys of the last 4,096 commands
that changed a volume, about 20 bytes each, and a restore takes them back. `TestARepeatAcrossARestoreGetsItsFirstOutcome`.

**What is left.** A restore still forgets the other keys since the backup. A refusal takes no epoch, so no server hears of it. `TestARefusalOutlastsARestore` is expected to fail.

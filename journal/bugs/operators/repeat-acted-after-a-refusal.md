# A repeated key acted after a refusal

**Found by** an independent tester (a model), on real processes.

**How it showed.** `delete-volume` was refused as in use, and a repeat with the same `Idempotency-Key` destroyed the volume.

**Cause.** The leader refused before the log, which alone remembers keys.

**Fix.** The leader commits every refusal of a keyed command before it answers.

**Test.** `TestARepeatOfADeletionThatWasRefusedAsInUseIsRefused`.

**Cost.** One entry for each such refusal.

**Across a restore.** A restore forgot the keys since the backup, so a repeated deletion destroyed a namesake. The servers' catalogs now keep the keys of the last 4,096 commands,
about 20 bytes each, with whether each was refused, and a restore takes them back. `TestARepeatAcrossARestoreGetsItsFirstOutcome` and `TestARefusalOutlastsARestore`.

At first only commands that changed a volume were kept, since a refusal takes no epoch and no server heard of it. The leader now [hands each outcome to two catalogs](../restore/change-just-before-a-crash.md) before it answers.
A refusal's words are not kept.

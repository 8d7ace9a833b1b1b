# After two opposite restores, a third believed only the side with the higher epochs

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two restores each gave up the other's servers. A third had them all.

- One side had no copy of a volume, and destroyed what was left of it. If that side had the higher epochs, the other's copies were deleted, with their acknowledged writes.
- If the side in use had the lower epochs, its settings and drains were undone, and a volume that it had destroyed was served. The [random skip](third-restore-overwrote-a-rival-history.md) made that a matter of chance, so no release had it in this form.

**Cause.** The destroyed volumes and the settings came from the catalog with the highest epoch.

**Fix.** A destruction counts alike on either side: a volume that only one has destroyed is kept, serves nothing, and is named by the restore. The dated settings and drains of both sides are made again, as after a fork (`placement/restore_rivals.go`).
A first version only kept the lower side's data, and so left the second case as it was.

**Test.** `placement` `TestADeletionAfterOneOfTwoOppositeRestoresSparesTheOthersData`, for both draws and four backups.

**Cost.** Such a volume has to be accepted, or deleted again. Two fields in the log's format 5.

**What remains.** Where both sides changed one setting, chance decides which holds.

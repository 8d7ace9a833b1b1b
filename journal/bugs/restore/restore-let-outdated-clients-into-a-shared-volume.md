# A restore let outdated clients into a shared volume

**Found by** an independent tester (a model), on real processes.

**How it showed.** A client became outdated after the backup. The volume was made again as a shared one, or set to shared, before or after the restore. The client returned, and overwrote another's write.

**Cause.** A restore takes every unknown identity for outdated, but not on a shared volume, since that would stop all its writers.

**Fix.** A shared volume's description on the servers names its outdated identities, and a restore lists them again. So its other writers go on as before.
Only the volumes that were shared at the restore are spared like that. One that becomes shared under a name from before the restore takes only the identities that are vouched for, and its description says so, for a second restore.

**Test.** `placement` `TestARestoreKeepsASharedVolumesOutdatedClientsAndNoOthersOut` and `TestSharingANameAfterARestoreLetsNoForgottenClientIn`.

**Cost.** After a restore, the plain clients of a shared volume that is made under an old name, set to shared, undeleted or given another copy's data need `volume readmit`, or one `volume release --no-bar`.
A description is not rewritten when an outdated client says goodbye, and [at first](restore-let-an-old-run-into-a-shared-volume.md) kept no start of a host or guest, so a restore may ask for a `readmit` that was not needed before it. Two fields in the catalog, and one in the snapshot.

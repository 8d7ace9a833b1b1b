# A lost manifest passed `verify`

**Found by** an independent tester (a model), on real processes.

**How it showed.** A whole backup lost its manifest. `verify` listed it as unfinished, and exited 0.

**Cause.** Only the manifest said that a backup had ever been finished.

**Fix.** It is damaged if another record names it as its base. A full backup has no base, so a record now also names the backup that it `follows`. The last release ignores that field.
For the latest backup nothing can tell. `restore` notes that it is unfinished, and the next `create` finishes it again.

**Test.** `TestALostManifestIsDamageIfALaterBackupSawIt`.

**Cost.** Such a backup stops sweeps until it is deleted, as any damaged one does.

**Later.** A [mark](lost-manifest-had-no-witness.md) tells for the latest too.

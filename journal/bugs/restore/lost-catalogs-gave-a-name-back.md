# With the catalogs lost, a client wrote to an earlier volume of its name

**Found by** an independent tester (a model), on real processes.

**How it showed.** After the backup a volume was deleted and made again. The managers' log and every catalog were lost.
The restore gave the old volume its name back, and called the new one `recovered-2`. The new one's client reconnected, and wrote to the old one from its cache.

**Cause.** The restore spared the backup's last writer, and a shared volume's writers, though it had found a later volume whose name it could not know.

**Fix.** If it finds such a volume, it vouches for no client of any other that no catalog describes.

**Cost.** In that case each of those needs `readmit` or `release --no-bar`.

**Test.** `TestARestoreWithNoCatalogsDoubtsANameThatALaterVolumeMayHaveHad`, which fails without the fix.

**A twin.** Another independent tester (a model) renamed two volumes that were both in the backup, so that one took the other's name. With no catalogs the restore gave the names back, and a client wrote into the wrong volume.
The rule had needed a volume with no name. It now holds whenever two volumes lack a description, and `finish-restore` names them (`TestARestoreWithoutCatalogsLetsNobodyWriteByANameThatHasChangedHands`, which fails without it).
So after such a restore even the last writer needs `volume readmit`. No disk has the later names, so only an operator can put them back.

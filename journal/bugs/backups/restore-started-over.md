# An interrupted restore started over after a new backup

**Found by** an independent tester (a model), on real processes.

**How it showed.** The nightly backup ran before the restore was repeated. That filled a second volume, and left the first without a word.

**Cause.** The unfinished volume's name follows from the backup, and "the latest" had changed.

**Fix.** A restore releases and renames the volume of an earlier backup with the same size and layout, and mends its content. It names any other, such as one whose backup has been pruned.

**What was rejected.** With one name for all backups, a restore could publish a volume that another had just begun to overwrite. So could it if a volume could be renamed back, which is why volumes pass only to later backups.

**Test.** `TestInterruptedBackupCommandsGoOn`.

**Cost.** Each restore lists the cluster's volumes.

**Later.** A volume of a smaller backup is now taken over too, and resized. So is one whose backup was pruned (`TestARestoreGoesOnAfterItsVolumeGrewOrItsBackupWasPruned`): the mark of the deletion has the ID from which the volume's name follows, and the volume itself shows the layout.
A mark has no age, so volumes now pass only to backups with higher numbers. Taking any deleted backup's volume would let one get an earlier name back (`TestARestoreLeavesTheVolumeOfALaterBackupThatWasDeleted`).
That costs a listing of the marks when another restore's volume is found. A prune by c42e6f0d leaves no mark, so its volume is still only named.

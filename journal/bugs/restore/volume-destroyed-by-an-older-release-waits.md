# A volume that an older release destroyed came back as waiting

**Found by** an independent tester (a model), once, in random histories. It was then repeated on real processes in two forms.

**How it showed.** 54d7575 restored the managers twice, and destroyed a volume before or after that. After the upgrade, a backup from before all this was restored. The volume was listed again, and its unit waited. Nothing of it was served.

**Cause.** That release kept no list of destroyed volumes, and its restores skip IDs. So the upgrade counts as destroyed only the absent IDs after the last skip (`placement/destroyed.go`).

**A wrong guess.** The records are the same if the volume is alive, and its only disks were left out of an earlier restore. To call it destroyed was [a worse bug](restore-condemned-a-live-volume.md), so we thought that it had to be listed.

**Fix.** A volume can be absent without being destroyed, and in both histories it was. If every server has a catalog from after the last restore and none knows of it, it is left out, with a note. No copy of it would be deleted.

**Test.** `TestAVolumeThatAnEarlierReleaseDestroyedBeforeARestoreStaysDestroyed`. It was not run again with the old program.

**Cost.** None. While a server is gone, the volume is listed and waits, as it may be on that one.

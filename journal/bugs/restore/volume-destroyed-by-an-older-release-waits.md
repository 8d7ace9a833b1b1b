# A volume that an older release destroyed came back as waiting

**Not changed.** `TestAVolumeThatAnEarlierReleaseDestroyedBeforeARestoreStaysDestroyed` is expected to fail.

**Found by** an independent tester (a model), once, in random histories. It was then repeated on real processes in two forms.

**How it showed.** 54d7575 restored the managers twice, and destroyed a volume before or after that. After the upgrade, a backup from before all this was restored. The volume was listed again, and its unit waited. Nothing of it was served.

**Cause.** That release kept no list of destroyed volumes, and its restores skip IDs. So the upgrade counts as destroyed only the absent IDs after the last skip (`placement/destroyed.go`).

**Why it stays.** The records are the same if the volume is alive, and its only disks were left out of a restore from a still older backup. To call it destroyed was [a worse bug](restore-condemned-a-live-volume.md).
Delete it again, or restore from a backup that was taken after the upgrade.

**Cost.** None, as the product is unchanged.

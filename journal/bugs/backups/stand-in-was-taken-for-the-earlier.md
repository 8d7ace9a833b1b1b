# A volume that got its name back still restored older data

**Found by** an independent tester (a model), on real processes.

**How it showed.** A spare took a volume's name, and was backed up on Friday. The volume got the name back, and Monday's snapshot was copied. `restore` took Monday's data unasked.

**Cause.** The [first fix](unfinished-backup-changed-the-latest.md) asked only if the spare had the higher volume ID, which does not say who had the name when. It also passed over a damaged backup.

**Fix.** A copy of an existing snapshot passes another volume's backup only if volume IDs, snapshot IDs and times all agree, whatever that backup's state.
Always asking would be simpler. But whoever copies only named snapshots would be asked for good, once a volume had been made again.

**Test.** `TestAnOldSnapshotPassesNoLaterBackupOfAStandIn`, which failed before.

**Cost.** More cases ask.

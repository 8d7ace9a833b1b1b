# `finish-restore --gone` did not say that it made an archive unreadable

**Found by** an independent tester (a model), on real processes.

**How it showed.** Four of an archive's servers were named as gone. The question spoke only of writes and units, and the answer did not name the archive, which then gave `EIO`.

**Cause.** The restore noted only what became of units.

**Fix.** The question says when an archive becomes unreadable. From level 9, the answer names each finished archive of which a set has too few shards on the disks.
The question cannot name it: the backup may not know the archive or where its shards moved. Nothing is lost by asking afterwards, since a second restore with those servers brings it back.

**What was rejected.** `EndangeredArchives`, which other commands ask, goes by the log's record. Here that record lacks the gone servers that are newer than the backup,
and keeps a server whose disk is now empty. So the restore counts the shards that it finds.

**Test.** `TestARestoreNamesTheArchiveThatItsGoneServersMakeUnreadable` fails without it.

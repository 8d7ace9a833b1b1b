# A restore revived the failure of a disk that had been replaced

Two independent testers (models) restored a backup that was taken while a disk had failed. The server showed as up, and all its units stayed on one copy.

## Cause

The restore recorded a server's process in its own way, and left `Failed`, `Folder`, `Over` and `Contests` as the backup had them. The Join that followed saw a process
that was already recorded, and changed nothing.

## Fix

Joins and restores share `recordProcess`. The rest of a Join is not shared, since it would judge the disk by the backup.

## Test

`TestARestoreRecordsAProcessAsAJoinDoes`.

## Cost

None.

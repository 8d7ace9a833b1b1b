# The backup of an empty manager was restored

An independent tester (a model) took a backup with no leader, and got it from a manager on an empty disk. The restore from it could never finish.

## Cause

Nothing looked at what the file held.

## Fix

`managers restore` refuses a state that has no cluster. A backup now comes only from the leader, for [another reason](revoked-operator-during-a-restore.md).

## Test

`TestTheBackupOfAnEmptyManagerIsNotRestored`.

## Cost

None.

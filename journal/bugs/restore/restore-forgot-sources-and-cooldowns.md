# A restore forgot the source of missing blocks, and cooldowns

An independent tester (a model) restored while a drained server was kept for a block that it could not read. The block gave `EIO` even once it could. A design review (by
a model) found by reading that cooldowns were dropped too.

## Cause

The catalog had one flag for all kept copies, and the restore made each unit's record anew.

## Fix

The catalog says whether a copy is a source or a spare. A unit keeps its cooldown, and one that has moved since the backup starts a new one.

## Test

`TestARestoreKeepsASourceAndACooldown`. No test covers a spare.

## Cost

For 10 minutes after a restore, a verdict moves no unit that had moved since the backup.

# A restore forgot which copies had not been compared

**Found by** an independent tester (a model).

**How it showed.** After `accept-loss` and a restore, even from a later backup, `status` and `discard-aside` no longer warned of the copies that alone had the lost writes.

**Cause.** A restore lists the copies that are set aside anew, from the disks, which know nothing of comparisons.

**Fix.** From level 7 it keeps the backup's mark, and its way back. If the unit has had an acceptance since the backup, all its copies that are set aside count as uncompared.

**Rejected.** Recording the comparison instead: level 6 cannot, so it would warn of every copy for good.

**Cost.** After a restore from an older backup, a copy that was compared is warned of again.

**Test.** `TestARestoreKeepsTheWarningOfUncomparedCopies`, with a backup from before the loss and one from after.

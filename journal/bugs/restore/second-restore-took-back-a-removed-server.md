# A second restore took back a removed server

**Found by** an independent tester (a model), on real processes.

**How it showed.** A server that had been declared lost, removed and revoked was on during a second restore, and became a member again.

**Cause.** A disk from before the last restore may be one that the restore gave up or never knew, so none was taken for removed.

**Fix.** Each restore records the epochs that it had word of, and the servers that it gave up. An unlisted server from those epochs that is not among them had been removed. One that is taken back counts as out of touch, so with `--gone` its lone copy waits for an operator.

**Test.** `TestOnlyAServerThatARestoreGaveUpIsTakenBackAfterItsRemoval`, `TestTheOldCopyOfAServerThatTheLogNoLongerListsWaits`.

**Cost.** One small record for each restore, in the log's state and the catalogs.

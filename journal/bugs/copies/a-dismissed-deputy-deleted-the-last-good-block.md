# A dismissed deputy deleted the last good copy of a block

**Found by** a design review and an independent tester (both models).

**How it showed.** One copy was away, and a write was acknowledged by the primary and the deputy. The deputy was dismissed for a pause, and the block rotted on the primary. It gave `EIO` for good.
The same happened with no dismissal if the deputy did not answer as the refill met the block: the rejoin counted a copy that lacked it, and that ended the log.

**Cause.** A log was deleted with its deputy's term, whatever the copies had.

**Fix.** The term's end only [closes the log](../../design/closed-logs.md), and repairs ask closed logs too.

**Tests:** `TestADismissedDeputysLogRepairsABlockAndThenGoes`, `TestAClosedLogOutlastsARejoinThatLacksItsBlock` and `TestAClosedLogStaysWhileItCannotBeRead`.

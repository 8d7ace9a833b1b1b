# Closed logs had no duty

**Found by** the model that built closed logs, which left a failing test. A tester (a model) found the old disk below with real processes, and a sweep of schedules found the last fault.

**How it showed.** A deputy logs a write, is cut off, and is dismissed. Then:

- The primary is lost. `status` offers `accept-loss`, which serves old data, and the log is deleted when its keeper returns.
- The same happens with the keeper running, if the primary returns on an old disk and not on an empty one.
- `node remove`, `node disk-lost` and `maintenance on` of the keeper say nothing of the log.
- A full deputy deletes closed logs, and rot on the only copy then loses blocks that two disks had.
- A log that was offered to the stale copy is shown as a deputy, though it takes no writes, and may be in the primary's rack.

**Cause.** The table of duties is derived from the unit's record, and a dismissal took the keeper out of that. Only a running keeper could make itself known. The offer also asked only whether the primary was down or empty.

**Fix.** The record lists closed logs, and the table has two duties for them. They never give way. `placement` shows an offered log apart from a deputy. [The design](../../design/closed-logs.md#the-record-lists-them-after-all) has the options.

**Cost.** With a keeper that is gone for good, `accept-loss` needs `node disk-lost` of it first. A keeper's drain waits until its units have two copies.

**Tests.** `TestAcceptLossWaitsForAClosedLogWhoseKeeperIsAway`, `TestAStaleCopyTakesAClosedLogThatItsPrimarysOldDiskLacks`, `TestAClosedLogsKeeperIsNotRemovedUntilTwoCopiesHaveItsWrites`, `TestAFullDeputyKeepsItsClosedLogs`, and `TestAPrimaryThatReturnsDoesNotWaitForALogThatWasOffered`.

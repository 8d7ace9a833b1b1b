# An interrupted `delete` did not go on

**Found by** an independent tester (a model), on real processes.

**How it showed.** Run again, it said "has no backup of". If that was the name's last backup, so did `prune`, and the data stayed for good.

**Cause.** The records go first, and both commands began by looking for them.

**Fix.** With no such backup, both look for objects that a [strict sweep](sweep-believed-an-absence.md) would free. If there are any, they ask and free them. Otherwise a mistyped name fails as before.
A server that answers `NoSuchKey` to the DELETE of a missing object no longer stops a deletion either.

**Tests.** `TestInterruptedBackupCommandsGoOn` and `TestAServerMayRefuseToDeleteWhatItLacks`.

**Cost.** A mistyped name is refused only after each segment is listed.

**Later.** This [destroyed data whose records were away](prune-took-absent-records-for-deleted.md). Now only `delete` goes on, and only by a mark.

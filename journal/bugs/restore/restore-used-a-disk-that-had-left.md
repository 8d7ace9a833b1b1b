# A restore went by a disk that had left

**How it showed.** A server reported from an old disk, and was stopped to be given its right one. `finish-restore` used the old report, so a removed writer was back. With the right disk in, `status` advised the partner's stale copy.

**Cause.** The leader kept each inventory for its whole term. And a lost unit's record said nothing of what its primary's new disk held.

**Fix.** Dropping a report when its call ends is not enough, since the call of a server that lost power or was cut off stays open.
So `finish-restore` calls the roll: it ends every call, and goes by the servers that call again. One that does not is awaited, however it is known. Its revocations still count.
A server that is late only causes a refusal.

Servers now also report the heads of their copies of lost units, and `status` offers the primary's if it is the higher. The epochs in a Join would have needed no new report, but cannot order two heads of one epoch.
Where a disk that was declared lost has turned up beside a unit that a restore left waiting, `status` now names that disk too. It used to offer only the old disk, whose head a move had carried into a later epoch.

**Tests.** `TestARestoreDoesNotGoByADiskThatHasLeft`, `TestTheRightDiskIsOfferedOverAStaleCopy` and `TestAUnitThatARestoreLeftWaitingNamesADeclaredDiskThatTurnsUp`.

**Cost.** `finish-restore` takes up to a second longer, or 5 s the first time that a server has left unnoticed.

# A restore spared every tag of the last writer's host

**Found by** an independent tester (a model), with a real QEMU.

**How it showed.** A guest on a socket connected after the managers' backup, and ran through their restore. It was saved, a colleague wrote, and it was resumed and wrote over that. A guest that another tag of its host had outdated before the restore got in too.

**Cause.** A restore knows which host wrote last, but not under which tag. It let all that host's tags in, for good. And a tag is listed only as it connects.

**Fix.** After a restore an unknown tag needs `readmit` on any socket, unless its process is the owner. A new owner's tags are listed by its write.
Sparing the host only until another wrote was considered. That would have left the second case.

**Tests.** `TestAfterARestoreNoSocketTakesAnUnknownTag`, which replaces one that demanded the fault, and `TestAWriteListsItsProcessesTags`.

**Cost.** After a restore, a guest that boots on a socket needs `readmit` or `release --no-bar`, as it does at a gateway.

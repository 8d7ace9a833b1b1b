# A primary that had missed `volume set --shared` failed a sharer

**Found by** an independent tester (a model), by reading the replica, and shown on real processes.

**How it showed.** Both copies of a unit were away for 3 s while the volume was made shared. Two clients then wrote. After the heal one of them got `EIO`, in 5 rounds of 8.

**Cause.** A primary takes a request with a later epoch than its own record's, and judged its writer by that record. On a volume with one owner, each new writer displaces the earlier ones.

**Fix.** A primary answers `Busy` to a sharer's request with a later epoch, while its record says that the volume is not shared. A writer's reads now say that too, since they carry fences, and an unshared unit takes a fence to spare nobody.

**Not taken.** Believing the request would serve without the managers. But a workstation could then choose the rules for its own writes.

**Test.** `sim` `TestSharersWaitForAPrimaryThatMissedTheChangeToShared`.

**Cost.** Such requests wait until the primary hears of the change, and get `EIO` if it does not by their deadline.

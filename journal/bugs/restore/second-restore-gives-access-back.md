# A second restore gave a removed writer its access back

**Found by** an independent tester (a model), by trying to break the merging of a returned disk's catalog.

**How it showed.** Only a server that was named as `--gone` knew that a writer had been removed. After the first restore a reader was added. After a second restore, with that server, the removed client could read and write again.

**Cause.** The later lists were taken whole, though an edit of one entry repeats all the others.

**Fix.** Lists replace others only if they were made from them. If each history changed them without the other's change, only what both allow is kept, and the restore says so (`cluster.CommonAccess`).

**Test.** `TestASecondRestoreGivesNoRemovedWriterItsAccessBack`, and `TestCommonAccessGivesNobodyMoreThanEitherSide`, which tries 5,000 pairs of lists.

**Cost.** A client that only one history added must be added again. A merge of the edits would keep it, but nothing keeps the lists from which both began.
Lists have no entry that denies. So if only one side names a reader, no network may write, in case that reader is in it.

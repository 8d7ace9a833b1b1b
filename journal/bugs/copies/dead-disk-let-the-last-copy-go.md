# A primary whose disk had died let the last copy be deleted

Found by an independent tester (a model), by trying to break [the rule for deleting](../restore/deleting-by-absence.md). 54d7575 deletes that copy too.

A returning server deletes a replaced copy only once the unit's primary says that it serves. An idle primary whose disk gave `EIO` for everything still said so,
because its store had nothing to write, and the idle probe leaves errors to the store.

The primary now reads its disk, past the cache, before it answers. The test is `TestAPrimaryWhoseDiskHasDiedLetsNoCopyGo`. The cost is one read for each batch of questions.
That read shows that the disk lives, and not that every block of the unit is good.

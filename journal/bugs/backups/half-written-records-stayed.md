# Killed runs left files that no prune removed

**Found by** an independent tester (a model), on real processes.

**How it showed.** `.partial` files stayed in a folder for good.

**Cause.** A sweep looked for them only among the data.

**Fix.** It also removes those of records, once their backup is deleted or one as late is whole. A write whose file is removed under it is made again. Empty objects need no partial file, and get none.

**Test.** `TestAPruneRemovesHalfWrittenRecords`, which failed before.

**Cost.** None.

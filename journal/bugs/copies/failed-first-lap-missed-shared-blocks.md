# A first look for shared blocks counted though it had failed

**Found by** an independent tester (a model), by reading the store.

**How it showed.** Only in a test: after one error in the first lap over the data files, the store went on with short looks, and so could be slow to find an older copy that shares some of its blocks.

**Cause and fix.** The lap counted as made whatever its result. It is now repeated until one ends without an error.

**Test.** `store` `TestAFirstLapThatFailsIsMadeAgain`.

**Cost.** While the error lasts, each look goes as far as the error. Not measured.

# A restarted store stopped again on the old error

**Found by** an independent tester (a model), by reading the store and failing a real file system's disk.

**How it showed.** A failed write-back stopped a store, as it should. After a restart on the mended disk, its first whole-chunk write stopped it again.

**Cause.** Linux reports an unseen write-back error once to each descriptor that was open before somebody saw it. The store opened its direct descriptors before the sync that collects the old error.

**Fix.** Each data file is synced first, and its other descriptors are opened afterwards.

**Test.** `TestRestartedStoreDoesNotMeetTheOldError`, which fails without the fix. **Cost.** None.

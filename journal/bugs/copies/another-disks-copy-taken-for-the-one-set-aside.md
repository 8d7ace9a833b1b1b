# Another disk's copy was taken for the one that was set aside

**Found by** an independent tester (a model), by reading. A test of the log's state confirmed it; it was not run on real processes.

**How it showed.** A server with a copy set aside joined on another disk, with a stray of the same unit. A `discard-aside` that had asked before went through. The record also kept the first disk's `Incomplete`, so going back could read zeros for lost data.

**Cause.** The join left an existing entry alone.

**Fix.** The entry now describes the disk that has joined, and a discard from before any stray was set aside is refused.

**Test.** `TestAnotherDisksCopyIsNotTakenForTheOneSetAside`. **Cost.** Such a command must be run again.

# A slow server with a full file system stayed slow

**Found by** an independent tester (a model), by reading.

**How it showed.** In the simulation, its verdict outlasted the fault. It was not run on real processes.

**Cause.** It shows that it is quick again by writing a file, for which there was no room.

**Fix.** That room comes from the store's reserve.

**Test.** `TestASlowServerComesBackThoughItsFileSystemIsFull`.

**Cost.** A full server's reserve shrinks by the size of that file, until there is room again.

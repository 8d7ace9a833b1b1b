# With no free inode, overwrites hung the store

**Found by** an independent tester (a model), by reading the store.

**How it showed.** Another program took the last inodes. After 13,400 overwrites both servers hung, and reads and trims gave `EIO`, with 938 MiB free.

**Cause.** A checkpoint chose to compact the index, which needs a new file, and waited for that for ever.

**Fix.** The store makes the file before it chooses. If it cannot, the checkpoint appends to the old index.

**Test.** `TestOverwritesGoOnWithoutAFreeInode`. **Cost.** The index grows until an inode is free. The commits wait for one file to be made at each compaction.

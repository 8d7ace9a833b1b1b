# After partial trims, a killed server on a full disk did not start

**Found by** an independent tester (a model), on real processes with XFS and ext4, as a twin of [the same after a power cut](full-server-never-started-after-a-power-cut.md). c42e6f0d has it too.

**How it showed.** A client wrote 42 MiB in small pieces and trimmed them again, leaving each MiB's first block. Another program took the free room, and the servers were killed before their next checkpoint. Both then exited at every start with "the disk is full".

**Cause.** The replay skipped a write only if its whole slot was freed later. So it made all these again before their trims, and needed room that had been given away.

**Fix.** The replay leaves out the blocks that a later record turns into holes in the same slot. One walk backwards over the first pass's effects finds them. No format changes.
The tester suggested writing only what the final index has. That was rejected on paper: a block that was written, trimmed and then marked as lost is in the index, and has no room.

**Tests.** `store` `TestAStoreOpensOnAFullDiskAfterWritesThatWereTrimmedAgain` fails without the fix. The tester's script failed again without it on XFS, and passes with it on XFS and ext4, in one run each.

**Cost.** While a server starts, 32 bytes for each record in its journal, and a mask for each slot that they touch. None for a request.

# An unaligned write could not replace a bad block

**Found by** an independent tester (a model), by reading the replication core.

**How it showed.** A block was rotten on both copies. A write of 64 KiB at byte 512, which covered all of it, got `EIO`.

**Cause.** The primary read the write's whole range to merge it, and failed on any bad block there.

**Fix.** It reads only the first and the last block, where the write covers them in part.

**Test.** `TestUnalignedWriteReplacesABadBlockThatItCovers`, which fails without the fix. **Cost.** Two small reads in turn, in place of one large one. Not measured.

# A resync or a rebuild deleted the last good version of a merged block

Two independent testers (models) found its forms on real processes.

**How it showed.** A block has rotted on the primary. Another copy has it, but missed the merge that moved it: its server crashed during the merge, or was away until its copy had been replaced.
That copy is then resynced, rebuilt onto or deleted. The block gave `EIO` for good, and no file was kept.

**Cause.** Repairs, and the check for what to keep, looked only under the block's present number. And a resync first sent the chunks that free room, which deleted the good block before the primary had read its own.

**Fix.** Repairs look in [every layer](a-hole-passed-for-a-proven-block.md). A learner loses a chunk only once the one that took its blocks has landed, by [the order](a-half-filled-copy-showed-a-deleted-snapshot.md) that also keeps its reads right.
If the block stays bad, the learner lists it as missing by then, and writes to a kept file whatever another layer is about to lose of it. The same is kept of a replaced copy.

A trial patch scrubbed the merging layers before each resync. That reads the data twice, and misses merges that ended while the copy was away. The order needs no extra read.

The scrub before a replaced copy is deleted went up through the layers while merges move chunks down, so a chunk could escape it. It now goes down. A third tester showed that loss on real processes. Its script passes, and `TestNoBlockEscapesTheScrubBeforeAReplacedCopyGoes` fails without the fix.

**Tests.** `TestACopyThatMissedAMergeRepairsTheBlockThatMoved`, `TestAReplacedCopyRepairsABlockThatHasSinceBeenMerged` and `TestAReplacedCopysOlderBlockIsKeptThoughItHasSinceBeenMerged` fail without the fix, in every case. Both testers' scripts pass with it.

**Cost.** A kept file may hold a snapshot's version of a bad block, since nothing says which layer's is wanted.

# A stale copy cannot repair a merged block whose checksum has rotted

**Open.** **Found by** the developer (a model) of [merges beside a stale copy](a-deletion-and-a-stale-copy-waited-for-each-other.md), as their cost. An independent tester (a model) then showed it on real processes.

**How it shows.** A snapshot is deleted on a full server whose partner is down, and the full server's checksums are then erased. The partner returns with the right bytes, but the block gives `EIO`, and the bytes go to a kept file. With no deletion the block is repaired.

**Cause.** Before a merge, the chunk's version proves the stale copy's block right. The merge changes that version, and then only the primary's checksum can.
c42e6f0d never merged beside a stale copy, so this is new.

**Why it stays.** No fix was built. Taking the block without proof could serve older data as current. Waiting for the stale copy brings back a wait that never ends, with the unit on one copy.
A fix would have the merge record from which layer and version each block came, until the resync.

**Tests.** `TestAStaleCopyRepairsBlocksWhoseChecksumsAreErasedAfterAMerge` is expected to fail. It excuses only the `EIO`, and requires the kept file to have the bytes. `TestAStaleCopyRepairsBlocksWhoseChecksumsAreErasedWithoutAMerge` is its control.

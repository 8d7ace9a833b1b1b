# A stale copy could not repair a merged block whose checksum was erased

**Partly open.** **Found by** the developer (a model) of [merges beside a stale copy](a-deletion-and-a-stale-copy-waited-for-each-other.md), as their cost. An independent tester (a model) then showed it on real processes.

**How it showed.** A snapshot was deleted on a full server whose partner was down, and the full server's checksums were then erased. The partner returned with the right bytes, but the block gave `EIO`, and the bytes went to a kept file. With no deletion the block was repaired.

**Cause.** Before a merge, the chunk's version proves the stale copy's block right. The merge changes that version, and then only the primary's checksum could.
c42e6f0d never merged beside a stale copy, so this was new.

**What failed.** One line made the test pass: take the block whenever the stale copy has the very bytes that the primary cannot check.
But a disk that has dropped a write has those bytes too. That version served old data in all three cases of `TestAStaleCopyDoesNotUndoADroppedWriteWhoseChecksumIsErased`: a client's write, one after a merge, and the merge's own.

**Fix.** Equal bytes count only for a block that has not been written since its merge, which had checked it on the disk. If the merge copied it down, the stale copy's block must be from the upper layer.
The change log notes the version at which the merge left the chunk. It does so under the number of the chunk that has gone, whose entry nothing else reads, so no format changes.

**A second fix.** That note was one version for a whole MiB. Once more writes had reached the MiB than the store's list of recent ones keeps, its moved blocks gave `EIO` again.
Each later write now rewrites the note, with the blocks that are still unwritten and the chunk's new version under a tag. The note counts only while that version is the chunk's.
An earlier release finds no such version, and its own writes leave the note behind. So this needs no format and no level either.

| other option | why not |
| --- | --- |
| Begin the lower chunk's own entry afresh at the merge | A resync and a repair would lose their proof of the blocks that did not move. |
| A mask under the plain version | After a downgrade, the earlier release would take the written blocks for unwritten. |

Neither was built. The fix costs a write one look-up for each layer that has had a merge, and only while a copy is stale. That was not measured.

**What stays open.** Blocks whose checksums turn into other numbers (`TestAStaleCopyRepairsMergedBlocksWhoseChecksumsTurnIntoOthers`).
To take equal bytes there would let one fault give old data: the disk drops the merge's write, and the lower layer happens to hold what the stale copy has in the upper.

**Tests.** `TestAStaleCopyRepairsBlocksWhoseChecksumsAreErasedAfterAMerge` and `…AfterARelink` are simulations. The second at first read blocks that no copy had: 20 s had apparently not been enough for a checkpoint, so a replay wrote the erased checksums again. They now wait a minute.
`TestAStaleCopyRepairsMergedBlocksThoughOthersOfTheirChunkWereWrittenSince` and its twin for a relink show the second fix, and `TestAStaleCopyDoesNotUndoAWriteThatWasDroppedLongAfterAMerge` guards it.

**Cost.** One more entry of the change log for each chunk that is merged while a copy is stale.

# Bad blocks on both sides of a snapshot stopped its deletion for good

**Partly open.** **Found by** the developer (a model) of [an earlier fix](bad-block-stopped-every-merge.md), as its limit.

**How it showed.** One MiB had a block that no copy could read in each of two layers. The deletion waited, with all of that unit's later ones, even once the volume had overwritten both blocks and every snapshot was deleted.

**Cause.** Either way of merging had to copy a bad block, and a merge copied only those that were already given up.

**Fix.** If both ways fail, a merge gives up the bad blocks that neither the volume nor a snapshot that is kept reads from that layer. Nothing can read those again.
It marks them as lost with an op that every release knows, so it needs no level.

**What stays open.** While a kept snapshot shows bad blocks of both layers, the deletion waits for that snapshot's (`TestRottenBlocksThatAKeptSnapshotShowsStopNoDeletion`).
The op that was planned, which copies a bad block's checksum, was rejected on paper. It would free the block's slot, and so destroy a block whose read errors may pass, or whose checksum alone has rotted.
Moving the block itself would need a chunk with two slots from different layers.

**Tests.** `TestRottenBlocksOnBothSidesOfASnapshotStopNoDeletion` fails without the fix. `TestAMergeGivesUpNoBlockThatASnapshotShows` guards the other side. Both are simulations.

**Cost.** A chunk that cannot be merged is read four times in each pass, in place of twice.

**A second attempt, which failed.** The merge also gave up the shown blocks that fail their checks on every copy with no I/O error. The deletion then ended.
But wrong bytes can pass too, as after a bad cable is replaced, and the merge had freed the slot by then. `TestAMergeGivesUpNoShownBlockThatIsMisreadForAWhile` fails with that change, and stays as a guard.

A chunk with two slots would lose nothing, and the store has those for large overwrites. It was not built: it needs a new record, and a copy on which either chunk is split already could not carry it out.

## Newer deletions pass it

The wait itself costs one chunk and one layer. The harm was that every later deletion waited too, so a schedule's layers grew until the unit had 128, and took no more snapshots.

A design review (by a model) proposed that every copier carry "unreadable": record the block, finish, and keep the source until the block is repaired. For a merge the source is the layer, so that is what the wait already does, and to finish without it is the attempt above.

**Fix.** From level 9, a unit whose last merge met bad blocks begins the next newer deletion. The highest merging layer already went first, for accepted copies, so the stuck one is tried again once those above it have gone.
Older deletions still wait. They are at most the snapshots that existed, so nothing grows without bound.

**Test.** `TestADeletionThatRottenBlocksHoldUpStopsNoLaterOne`.

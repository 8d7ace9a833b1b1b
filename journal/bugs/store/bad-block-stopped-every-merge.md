# One bad block stopped a unit's merges for good

A merge waited while any block of its unit was missing, or one that it had to copy was bad. The remedy was to overwrite the block. But writes go to the top layer,
so none reaches a block from before the last snapshot. A unit merges one layer at a time, so no deletion freed its room again, and at 128 layers its schedule would stop.
This was found before snapshots were released, while staging a test of kept files.

| option | for and against |
| --- | --- |
| Mark the block as lost, and copy that | Simple, but it gives up a block that a disk may yet read. |
| **Merge the other way** | The block stays in its slot, with its checksum. It may copy most of a chunk. |

Missing blocks made a merge wait because former copies are asked for them by chunk number. It now waits only while there is such a copy.
A source that was given up counts until its server is bare or removed, since its blocks have yet to be kept in files. Only the leader knows that, so each `Prune` says it.

A kept file was deleted once its own layer could read the range. After a merge that number is reused, so a write beside the block deleted the file while the volume still gave `EIO`.
Every layer must now be able to read the range.

The tests are `TestARottenBlockThatOnlySnapshotsHaveStopsNoDeletion`, `TestAMergeWaitsUntilASourceThatWasGivenUpHasBeenSaved` and `TestAKeptFileStaysUntilItsBlockCanBeReadWhateverLayerHasThat`.

A chunk with bad blocks in both layers [could go neither way](bad-blocks-on-both-sides-stopped-a-deletion.md).

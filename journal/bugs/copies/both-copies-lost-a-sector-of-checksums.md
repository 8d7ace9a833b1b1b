# Both copies lost a sector of checksums, and an old copy could not help

This is what [an earlier fix](secondary-got-no-proofs.md) left open. Its developer (a model) found it in the simulation.

**How it showed.** Both current copies lose the same sector of checksums, after a resync has ended the primary's change log. An old copy has those 512 KiB unchanged, and they gave `EIO`.

**Cause.** With no checksum and no log, nothing proved that the old copy's blocks were current.

**Fix.** The blocks themselves are still on both current disks. If those hold the same bytes, and do not agree on the checksum, then the checksums are what has rotted.
The block is then taken from a former copy that has these very bytes under a sound checksum. For that to be wrong, every current disk must have dropped the same write, and a checksum must have rotted too.

| option | for and against |
| --- | --- |
| Keep the change log through a resync | Mends this case, but not a second drop, or a copy that was replaced. |
| Copy the log to learners, or store checksums twice | Changes the wire or the store's format. |
| **Compare the content** | Needs no history. It does not help blocks of zeros, and [an only copy](only-copy-lost-a-sector-of-checksums.md) needs more. |

Only the last was built.

**What failed.** The first form still gave `EIO`. The test fills both sectors with one byte, and the copies then seemed to agree on the checksum. A failing checksum of four equal bytes now counts as unknown.

**Tests.** `TestASourceSuppliesBlocksThatRotAfterThePrimaryWasResynced` was expected to fail, and now passes. `TestContentCountsOnlyIfItIsAlikeAndItsChecksumsAreNot` has the cases that must prove nothing. It was not tried on real processes.

**Cost.** One more checksum of each block that has failed its check, and an optional field on the wire.

# A rebuild deleted the only good copy of blocks with zeroed checksums

**Found by** an independent tester (a model), by reading the replication core.

**How it showed.** A unit was on one copy, and one sector of that copy's `sums` read as zeros. A rebuild listed nothing as missing. The absent server returned with the 128 blocks intact, and deleted them.

**Cause.** A zero checksum was the store's mark for a block that no copy has, as in a unit whose loss was accepted. Rot that reads as zeros made the same mark, so the rebuild kept no source.

**Fix.** The mark is now a value that depends on the block's unit, chunk and place, and zero only means that the checksum is unknown. A real block has the mark for its checksum once in 2^32, so the data is checked first.
The suggested fix, to ignore the mark except in units whose loss was accepted, would have left the fault in those units.

**Tests.** `TestZeroedChecksumIsNotALostBlock` and `TestRebuildKeepsTheSourceOfBlocksWithZeroedChecksums`. My first check that the second can fail was wrong: on the old code it passed, because the restart
replayed the journal and so mended the sector. With only zero's meaning put back, it fails.

**Cost.** The store's format 3. Lost blocks that an earlier release marked now count as rotten, so a move of such a unit lists them as missing, and keeps its source until `give-up`.

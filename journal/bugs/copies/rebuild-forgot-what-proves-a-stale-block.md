# A rebuild forgot what proves a stale copy's block

An independent tester (a model) found it on real processes, also with a fuzzer.

**How it showed.** A unit's secondary is away. One block's checksum rots on the primary, and another block of that chunk is written. The unit is rebuilt, and the new copy misses the block.
After a restart of either copy, a change of primary or a drain, the old secondary returned with the block intact, and reads gave `EIO` for good.

**Cause.** Only the first primary's change log showed that the block had not been written. No other copy had that log, and the next time alone began it afresh.

**Fix.** A learner gets, with each bad block, the versions of its chunk since which the block is unwritten. It stores them with the mark that the block is missing, and passes them on in turn.
A write to the block ends them. They name versions, and not an earlier head, since a stale copy may have a write that the primary never had.
Keeping the first primary's log for longer was not tried: it would still go with that server.

**Tests.** `sim` `TestWhatProvesASourcesBlocksOutlastsThePrimaryThatKnewIt`, and `store` `TestAProofLastsExactlyAsLongAsItsBlocksAreUnwritten`. The tester's five forms pass on real processes, in one run each.

**Cost.** A field in the journal's records, an item in the index (both in store format 3), and two fields on the wire. At most 256 proofs, or about 10 KiB, for a chunk with missing blocks.
A block that still has no proof, such as one that an older release listed as missing, is [kept in a file](give-up-deleted-a-readable-block.md). Speed was not measured.

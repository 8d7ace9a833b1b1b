# A rebuild overwrote the source that had the only good blocks

An independent tester (a model) found it on real processes, with a fuzzer of rotten sectors.

**How it showed.** A unit's secondary is away, and the primary loses one sector of checksums. The unit is rebuilt on a third server, which misses 512 KiB, so the old secondary is kept as a source.
The third server goes away, the source returns, and the unit is rebuilt on it. Its good blocks went to `kept-*` files, and reads gave `EIO` with every server back.

**Cause.** Only the learner stored [what proves the source's blocks](rebuild-forgot-what-proves-a-stale-block.md). The primary had just its change log, which began afresh when it went on alone again.
So it asked the source for the blocks, could not show that they were unwritten, and overwrote them.

**Fix.** The primary stores the proofs that it gives a learner, as a `Repair` with no data. They lie beside the chunk's missing blocks, and any change to a block ends its proofs.
The primary does not list those blocks as missing, since a read that failed may yet succeed. The rebuild then takes the source's blocks before it overwrites anything, and waits for no other server.

**Rejected, by reading.** To keep the first log while there is a source would leave no log for the copy that went stale later, and a resync of the primary ends the log anyway.
To refuse a source as a move's target would leave three servers' units on one copy. With a fourth server, the absent copy would be replaced, and its proofs would go unused.

**Tests.** `sim` `TestARebuildOntoASourceFirstTakesItsBlocks`, whose two cases fail without the fix, and `store` `TestAProofOfABlockThatIsNotMissingEndsWithAnyChangeToIt`.
The tester's script fails before the fix and passes after it, in one run each. The first form of the `sim` test drained three of six servers to leave one target, and its rebuild never finished; it now has three servers.

**Cost.** One small journal record on the primary for each chunk that it sends with bad blocks, and the same room in its index as on the learner, until those blocks are written or repaired. Both are in store format 3. Speed was not measured.

**Not covered.** A secondary that stays through a move, and cannot read the same block either, gets no proofs. If it is then left alone, a source's block that fits no checksum is [kept in a file](give-up-deleted-a-readable-block.md). A tester later reproduced it with a drain, and [that form is fixed](secondary-got-no-proofs.md).

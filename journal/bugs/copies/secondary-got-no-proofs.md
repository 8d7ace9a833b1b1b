# A secondary that took the lead had nothing to prove a source's blocks with

An independent tester (a model) found it on real processes, after reading [the fix before it](rebuild-overwrote-its-source.md). It is no regression.

**How it showed.** A source is away. Both current copies lose the same sector of checksums, in a chunk that has been written since the source left, and the primary is drained.
The source returns with those blocks good and unwritten. They gave `EIO` with every server up, and went to a `kept-*` file if the unit was rebuilt on the source.

**Cause.** With the checksums gone, only the change log can show that the source's blocks are current, and only the old primary has one.
A drain hands the lead to the secondary before the move. That had no proofs to store or to give the learner.

**Fix.** A secondary that is asked for blocks answers with what its change log shows of them, as well as its stored proofs. The old primary's log goes on while it follows, since the store adds every write to it.
The new primary already passed a secondary's proofs to the source and the learner, and stored them. It holds those blocks while it asks, so the log lacks no write to them.

**Test.** `sim` `TestADrainedPrimaryPassesOnWhatProvesASourcesBlocks`, whose two cases fail without the fix. It also checks that a block that was written without the source is not taken from it.
The tester's script passes with the fix in its three forms and its control, in one run each.

**Cost.** A copy takes its unit's lock once more for each such question. No format changes. Speed was not measured.

**Left open then,** and [mended later](both-copies-lost-a-sector-of-checksums.md). If no current copy has that log when the blocks go bad, nothing can prove them. A resync ends the log, going on alone again begins a new one, and a learner gets none.
`TestASourceSuppliesBlocksThatRotAfterThePrimaryWasResynced` shows the first, and still fails with the fix above. It was not tried on real processes.
A fix would have to copy the log to each learner and keep one for each source. That changes the wire and store formats, and was not built.
The first form of that test drained the primary before the rot, and showed nothing, probably because the drained copy stayed as a source and had the blocks.

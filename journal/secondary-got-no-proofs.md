# A secondary that took the lead had nothing to prove a source's blocks with

An independent tester (a model) found it on real processes, after reading [the fix before it](rebuild-overwrote-its-source.md). It is no regression.

**How it showed.** A source is away. Both current copies lose the same sector of checksums, in a chunk that has been written since the source left, and the primary is drained.
The source returns with those blocks good and unwritten. They gave `EIO` with every server up, and went to a `kept-*` file if the unit was rebuilt on the source.

**Cause.** With the checksums gone, only the change log can show that the source's blocks are current, and only the old primary has one.
A drain hands the lead to the secondary before the move. That had no proofs to store or to give the learner.

**Open.** `sim` `TestADrainedPrimaryPassesOnWhatProvesASourcesBlocks` shows it. `TestASourceSuppliesBlocksThatRotAfterThePrimaryWasResynced` shows a twin, in which a resync has ended the log before the blocks go bad.

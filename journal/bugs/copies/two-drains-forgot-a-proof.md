# Two drains forgot what proves a stale copy's block

An independent tester (a model) found it on real processes.

**How it showed.** A unit was rebuilt with a block missing. The new copy's server was restarted, and then both servers were drained in turn. The old secondary returned with the block intact, and reads gave `EIO` for good.

**Cause.** A learner got only the primary's [proofs](rebuild-forgot-what-proves-a-stale-block.md). After the restart only the secondary had the one that mattered.

**Fix.** The read that fails to repair a block also brings the secondary's proofs for it, and the learner gets both copies'.

**Test.** `sim` `TestWhatProvesASourcesBlocksOutlastsThePrimaryThatKnewIt`, in the case "the new copy restarts, and then both are replaced".

**Cost.** No format changes, and the bound on a chunk's proofs is the same. Speed was not measured.

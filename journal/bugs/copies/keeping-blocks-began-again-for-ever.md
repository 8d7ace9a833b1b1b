# A resync that had many blocks to keep never ended

**Found by** an independent tester (a model), on real processes. It came with [the kept files](resync-destroyed-what-it-could-not-prove.md).

**How it showed.** With 128 separate bad blocks in a chunk, and 25 ms for each flush on the stale copy's disk, the unit stayed on one copy.

**Cause.** Writing the files took longer than the primary waits for a learner, and each new session wrote them all again.

**Fix.** A file that is there already, with the same content, is passed over.

**Test.** `TestAResyncEndsThoughKeepingAChunkOutlastsItsSession` in `sim`. On real processes the resync ended, with each file written once.

**Cost.** One more sync of the folder for each such chunk. The session can still begin again once for each.

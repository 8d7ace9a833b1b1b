# A primary with one stuck write refused everything

**Found by** an independent tester (a model), by reading the fix for [one stuck write](one-stuck-write.md), which caused it. No release has it.

**How it showed.** On real processes, one large write stuck in a primary's disk while there was no leader, or the secondary died 3 to 5 s later. The write, and reads of other blocks, got `EIO` after 15 s.
The dead secondary was not dropped. Before that fix, the reads went on and the write waited.

**Cause.** The primary took itself for stalled if its write was overtaken and its secondary had stored everything. That was meant to say that another copy can take over, but a takeover also needs a leader and a live secondary.
A stalled primary refuses reads too, and drops nobody.

**Fix.** That rule is deleted: a primary is stalled only if its whole disk is. Its own overtaken write now excuses only a secondary that says the same of itself, and no longer a silent one.
Adding conditions was rejected: the primary cannot know that a takeover will succeed, and each refusal uses up a deadline.

**Test.** `TestAPrimaryWithOneStuckWriteServesOnIfNoCopyCanTakeOver`. Without the fix, a read gets `EIO` in both of its cases.

**Cost.** A primary with one stuck write no longer gave way, so that bug was open again. A later fix closed it (`TestAPrimaryWithOneStuckWriteGivesWay`).

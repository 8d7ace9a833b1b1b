# A write that its primary had lost was taken from the learner, and served

**Found by** an independent tester (a model), on real processes. It came with [an earlier fix](resync-destroyed-what-it-could-not-prove.md), and was in no release.

**How it showed.** A lone primary passed a write or trim to its learner, and lost it, unanswered, in a power cut. A new owner read the old content. That block then rotted on the primary, and read as the lost write from then on.

**Cause.** The proof named heads: a copy that had reached one, and listed no later write to a block, was taken to have that block. But writes reach a learner without a head, so its list lacked this one. So did the primary's, which had lost it.

**Fix.** Those proofs no longer name heads. They name a version of the chunk, and equal versions mean equal content. Each copy says only in which blocks its own chunk is still as it was at that version.
It finds that by going back from the chunk's present version through its listed writes, each of which has the version before and after. A change that is not listed breaks the chain, and nothing is proven.

A proof by version used to need a copy with no op pending, which a learner seldom is. It now needs none pending on that chunk.

**What stays.** A block that the primary was never given is still proven by a head. Nobody can have read it since, so an unanswered write to it may as well have landed.

**Tests.** `TestALearnerNeverGivesAChangeThatItsPrimaryLost` in `sim`, and `TestAUnitKnowsWhatItWroteSinceItsCopiesAgreed` in `store`, which now asks by version.

**Cost.** One more number for each listed write. If an interrupted resync has changed a chunk, and the primary has written to it since, its bad blocks are kept in files and no longer proven. Speed was not measured.

**What was rejected.** Withdrawing only the part that outlasts a restart. By reading, a log that begins after the restart can name the very head that the learner last reached, and prove the lost write too.

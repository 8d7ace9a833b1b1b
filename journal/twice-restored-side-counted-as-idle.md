# A side that was restored twice counts as idle

**Open.** **Found by** an independent tester (a model), by reading the rule that offers the only side that wrote, and then on real processes.

**How it showed.** After opposite restores both sides wrote a volume, and the higher was restored again by itself. After a joint restore, the commands that `status` printed gave a mix of the sides, in 2 runs of 2. Without that rule they gave one side.

**Cause.** Whether a side has written is judged from its last restore, which already accounts for its earlier writes. So the other side's copies are preferred where their generation is higher.

**Why it is open.** It was found too late for a fix to be tested, and none was built. The tester suggests judging from the earliest restore that the rival does not share.
We kept [that rule](advice-preferred-a-side-that-wrote-nothing.md) because the old bug was worse: in the usual case, where only one side was used, it could offer the idle side.

**Test.** `placement` `TestASideThatWasRestoredTwiceIsStillOfferedThroughout` is expected to fail.

**Cost.** No fix, so no cost.

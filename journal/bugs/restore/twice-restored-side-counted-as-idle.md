# A side that was restored twice counted as idle

**Found by** an independent tester (a model), by reading the rule that offers the only side that wrote, and then on real processes.

**How it showed.** After opposite restores both sides wrote a volume, and the higher was restored again by itself. After a joint restore, the commands that `status` printed gave a mix of the sides, in 2 runs of 2. Without that rule they gave one side.

**Cause.** Whether a side has written is judged from its last restore, which already accounts for its earlier writes. So the other side's copies are preferred where their generation is higher.

**Fix.** Writes are counted from the first restore that the sides do not share, as the tester suggested (`sharedRestores`). Each side's description of a volume lists its restores.
It is part of [one rule for the sides](one-side-is-recorded-for-each-volume.md).

**Test.** `placement` `TestASideThatWasRestoredTwiceIsStillOfferedThroughout` fails without the fix. On real processes the same steps gave a mix before, and now give the higher side.

**Cost.** A side that wrote a volume only before its second restore now counts as a writer, so the other side's later writes may stay set aside.

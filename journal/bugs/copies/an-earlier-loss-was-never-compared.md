# The earlier of a unit's two losses was never compared

**Found by** an independent tester (a model), who followed the runbook to the letter.

**How it showed.** One rack was lost twice, each time with the only current copies. The comparison never showed the first loss's writes in 6 of 12 units, and `discard-aside` then destroyed them with no warning.

**Cause.** `status` gave the way back only for a unit's latest acceptance. For an earlier one, [the recipe](the-runbook-compared-half-a-loss.md) went by server, and let the first server win.
The right copy served for 50 ms before it was changed back, and so counted as compared. A restore also forgot which copies were only second ones, so `use-aside` went back to those.

**Fix.** `status` has a note for every acceptance whose copy is still set aside, and a restore keeps the mark of a second copy.
Copies from before `upgrade finish` have no such record. For them, the recipe now looks at each server's copy of a unit in turn.

**Wrong guess.** We had left the older notes out so that nobody would undo the wrong decision. But each note names its decision, and without them the operator had to guess.

**Tests.** `TestStatusNamesTheCopyOfEachLossOfAUnit` and `TestARestoreKeepsWhichCopiesWereSetAsideSecond` fail without it. All three of the tester's labs pass when they use the new notes.

**Cost.** `status` has one more note for each earlier decision, until its copies are discarded.

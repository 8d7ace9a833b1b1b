# A third restore overwrote the writes of one of two opposite restores

**Found by** an independent tester (a model), on real processes. An earlier one had suspected it.

**How it showed.** One backup was restored twice, each time without the servers that the other had, and a write was acknowledged after each. A restore with all the servers served one copy, and resynced the other from it.

**Cause.** Both restores skipped to the same epoch, so neither side's disks looked left out.

**Fix.** A restore that gives servers up skips up to 2^40 more epochs, at random. That alone set the lower side's copies aside, but served the higher side unasked, though it may be the older.
So a restore also finds the disks that ran under a restore of which the last one knew nothing, and each unit of which they have data waits for an operator (`placement/restore_rivals.go`).

**Test.** `placement` `TestAUnitThatWasWrittenAfterTwoOppositeRestoresWaits`, and `sim` `TestAfterTwoOppositeRestoresAnOperatorChoosesAndCanChangeOver`.
The tester's script expected a served unit. With the `accept-loss` that `status` prints added, it finds both writes.

**Cost.** Epochs have about twelve digits after a restore with `--gone`. Such units wait even if only one side wrote to them.

**What remains.** Two restores that an earlier release has already made are not told apart. They have the same epochs and no surveys, so their disks look like those of one restore.
`TestOppositeRestoresOfAnEarlierReleaseAreToldApart` was then expected to fail. A later fix made it pass.

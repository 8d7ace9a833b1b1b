# After opposite restores, `status` offered a mix of the two sides

**Found by** a model, from reading. It was then shown on real processes.

**How it showed.** Each of [two opposite restores](third-restore-overwrote-a-rival-history.md) accepted and wrote other units of one volume. After a third, the commands that `status` printed gave a volume that neither side ever had.
Two first tries did not show it: a side that accepts every unit moves all its heads, so the higher is offered throughout.

**Cause.** Each unit was offered by its own highest head.

**Fix.** If clients have written the volume on both sides, the lower side's written copies are set aside and not offered (`placement/restore_sides.go`).
A write is told by its generation. To go by heads would have passed over the only side that wrote, since a resync moves them too.

**Test.** `placement` `TestAVolumeThatBothSidesWroteIsOfferedFromOne`, and `TestAUnitIsOfferedFromTheOnlySideThatWroteItsVolume` against setting too much aside.

**Cost.** Following `status` now leaves out the lower side's writes to such a volume. They stay set aside.

**What remains.** If the higher side has no copy of a unit, and never accepted an empty one, the lower side's is offered. The only unmixed offer from that side would be an empty copy, which [was a worse bug](advised-acceptance-took-empty-copies.md).
The lower side may lack other units, so no rule always has a whole side to offer. `TestAVolumeIsOfferedFromOneSideThoughThatLacksAUnit` is expected to fail.
The side is also known only to the third restore, so choose before you make a fourth.
On real processes a fourth gave a volume with both sides' writes, and the same run without it did not. `TestAFourthRestoreStillOffersOneSide` is expected to fail.
The third restore gives every server a catalog of one history, so a cure must save each copy's side in the catalogs. That was not built.
[The rule for a side that wrote nothing](advice-preferred-a-side-that-wrote-nothing.md) cures neither case.

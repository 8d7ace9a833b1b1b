# After opposite restores, `status` offered a mix of the two sides

**Found by** a developer (a model) who was working on restores. It followed up a lead from reading the code, and showed the mix on real processes.

**How it showed.** Each of [two opposite restores](third-restore-overwrote-a-rival-history.md) accepted and wrote other units of one volume. After a third, the commands that `status` printed gave a volume that neither side ever had.
Two first tries did not show it: a side that accepts every unit moves all its heads, so the higher is offered throughout.

**Cause.** Each unit was offered by its own highest head.

**Fix.** If clients have written the volume on both sides, the lower side's written copies are set aside and not offered (`placement/restore_sides.go`).
A write is told by its generation. To go by heads would have passed over the only side that wrote, since a resync moves them too.

**Test.** `placement` `TestAVolumeThatBothSidesWroteIsOfferedFromOne`, and `TestAUnitIsOfferedFromTheOnlySideThatWroteItsVolume` against setting too much aside.

**Cost.** Following `status` now leaves out the lower side's writes to such a volume. They stay set aside.

**What followed.** This fix still gave a mix if the higher side lacked a unit, or after a fourth restore. [A recorded choice](one-side-is-recorded-for-each-volume.md) has replaced it.

# After opposite restores, two fixes still left mixes in the advice

**Found by** developers (models), who listed what [the first fix](advice-mixed-two-sides-of-a-volume.md) left open, and showed it with tests.

**How it showed.** The commands that `status` printed gave a volume that neither side ever had. That happened if the offered side had no copy of a unit that the other wrote, and after a fourth restore.
Both were then shown on real processes. An independent tester (a model) added [two](twice-restored-side-counted-as-idle.md) [more](emptied-unit-of-a-rival-did-not-wait.md) ways.

**Cause.** No side was ever recorded. Two rules steered the usual choice of the newest copy, by hiding or raising the dates of copies that were set aside.
Wherever that choice fell through to another copy, it took the other side's. It did so too while the offered server was down. And a fourth restore dated every copy afresh.

**Fix.** One rule (`placement/restore_sides.go`). A restore chooses a side for each volume that has been written since the sides parted, and records in each waiting unit which servers have that side's copy.
`status` offers those or nothing. The catalogs save the record, so later restores keep it. It changes no copy, and an operator can still accept any.

**Considered, and not built.** To choose the lower side when only that has every unit: units that only the higher side wrote would then have to wait too, and both sides can lack a unit anyway.
To set all of the other side's copies aside and place the unit from the rest: that needs the unit's `Accepted` to go down, on which the servers' checks for strays rest.

**A wrong guess.** The record was first dropped only if a head was later than it. But a copy that is written just after its acceptance takes its head's epoch for its record's, so an equal one counts too.

**Test.** In `placement`, `TestAVolumeIsOfferedFromOneSideThoughThatLacksAUnit`, `TestAFourthRestoreStillOffersOneSide`, `TestARivalThatReturnsAfterTheChoiceIsNotOffered` and `TestARecordedSideIsNotOfferedOverLaterWrites`.
In `sim`, `TestAfterOppositeRestoresStatusGivesOneSideOfEachVolume` and `TestStatusOffersNothingWhileTheChosenSideIsAway`, which fail without the fix.
On real processes both cases gave a mix before. A fourth restore now gives one side, and the units that a side lacks go on waiting, as they did on that side.

**Cost.** One field in a waiting unit's record, and in the catalogs. `status` prints no command for a unit that the offered side lacks, or while that side's servers are away.
A unit that neither side wrote, and that the offered side never served whole, is still offered by its highest head.

**What followed.** Two regressions: [a newer copy that returned was not offered](recorded-side-offered-its-stale-copy.md), and [a read counted as a write](a-read-counted-as-a-sides-write.md).

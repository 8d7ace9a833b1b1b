# After opposite restores, `status` preferred a side that wrote nothing

**Found by** an independent tester (a model), by reading [an earlier fix](advice-mixed-two-sides-of-a-volume.md). It was then shown on real processes.

**How it showed.** The side with the lower epochs accepted and wrote four units. The other accepted two and wrote nothing. After a third restore, the commands that `status` printed gave two new units and two old, which neither side ever had.

**Cause.** An acceptance and its resync move a head, so the idle side's was the higher. The earlier fix acted only if that side had written.

**Fix.** If only the lower side wrote a volume, its written copies are dated as the newest, so `status` offers them (`offerOnlyWriter`). No copy is placed differently.
To set the idle side's copies aside was considered and not built: its acceptance would still pass over the others, which leaves an empty copy to offer.

**Test.** `placement` `TestASideThatOnlyAcceptedAUnitIsNotOfferedOverTheOneThatWroteIt` fails without the fix.
On real processes two runs of two gave the mix before. Four of four now give the written volume, as do two in which the idle side accepted every unit.

**Cost.** Two regressions, which we had not foreseen. [A side that was restored twice](twice-restored-side-counted-as-idle.md) counted as idle, so its writes were mixed with the other's.
And where the writing side had [emptied a unit](emptied-unit-of-a-rival-did-not-wait.md), the offered copies were mixed with the idle side's old data.
[A recorded choice](one-side-is-recorded-for-each-volume.md) has since replaced `offerOnlyWriter`, and both are fixed.

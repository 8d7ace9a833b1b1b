# A busy primary kept a hung secondary

**Found by** an independent tester (a model), by reading.

**How it showed.** On real processes whose syncs took 0.1 s, a hung secondary was dropped after 28 to 34 s, and the client got `EIO`. Its primary's disk was busy with another unit.

**Cause.** Two disks that stop together are no reason to choose one, so a tick counted against a follower only if the primary's own disk was idle or had just finished something.
A busy disk with syncs of 0.1 s does that in one tick of five.

**Fix.** The wait counts up to the moment at which the primary's disk last finished something. What passes while that disk stands still for long enough to be called stalled is thrown away.
Crediting the wait only in ticks in which the disk finishes was rejected: slow reads and slow syncs seldom end in the same tick.

**Test.** `TestAHungSecondaryIsDroppedThoughItsPrimarysDiskIsBusy`. Without the fix its write takes 12 s and 30 s. On real processes the drop now comes after 5.8 s, and after 8.4 s with syncs of 0.3 s.

**Cost.** None was seen.

**A hung primary,** with syncs of 0.3 s, was still dropped only after 9.6 s, and 10.2 s before this fix. It refuses requests after 3 s, and its secondary's patience allowed for only 1 s of that.
`TestAHungPrimaryAmongSlowDisksIsDroppedWithinHalfTheDeadline` showed it in some runs.

**What was tried for that.** The secondary allowed for all of the time that a primary with its own patience waits before it refuses. It was run in the simulation, once each, on 72 pairs of healthy disks that were slow alike, with syncs of up to 0.8 to 9 s and one to four writers.
A healthy copy was dropped in 28 of them, against 10 without the change. All of those had syncs of up to 5 s or more. The likely reason is that a primary's refusals count as unbroken across a short gap, so two slow syncs pass for one hang.
The attempt was dropped, so it has no cost. It was not run on real processes.

**What mended it.** The primary [says how long its disk has finished nothing](one-stuck-write.md). That wait is unbroken, so two slow syncs do not add up. It was run only in the simulation.

# After `disk-lost`, old data was served even once the partner was back

**Found by** the manual's own list of wrong answers. An independent tester (a model) showed it on real processes.

**How it showed.** After a power cut one server came back on a disk that was a moment old, and its partner stayed away. After the `disk-lost` that `status` advises, the old block was read, also when the partner had returned.

**Cause.** The declaration ends the wait for the comparison of heads, and nothing made that comparison later.

**Fix.** The returned copy puts its head and term into the record. Each primary weighs that as a receipt, so the unit stops, and `status` gives both ways on. `disk-lost` says beforehand that it cannot know, and asks.

**Test.** `TestUnitStopsWhenADiskThatWasDeclaredLostTurnsUpAhead`, `TestAcceptingThePresentCopyEndsThatStop`, `TestDiskThatTurnsUpLevelStopsNothing`.

**Cost.** Availability. No disk knows which of its last writes were acknowledged. So a unit also stops, until `accept-loss`, if the returned copy merely had a write under way at the power cut. With one light writer, that happened in 1 of 12 runs of `outside`'s `power-server-returns`; heavier loads were not measured. That scenario now runs the `accept-loss` that `status` offers for this one reason, only on units that had an unanswered write at the cut, and its audit still demands every acknowledged write.

**What remains.** While the partner is away, no running node can tell the old disk from one that lost power just before the write, so old data is served with the operator's consent (`TestOldDiskGoesOnWhileItsPartnerIsAway`, an expected failure). By reading, a restore that gives the absent server up skips the later check. Its copy is still kept then.

**What failed.** The first version missed the lacking write after 32 more terms, which is all that a copy remembers. A unit that can no longer tell now stops too.

# Copies took memory that the manual left out

**Found by** a tester (a model): servers with 66,000 copies used 0.7 to 1.1 GiB, with a `memory` of 512 MiB.

**Cause.** The manual called `memory` "about the most that a server takes beside its index", and that was false. Each copy of a unit takes memory of its own, even an empty one.
A heap profile of a server with 65,000 copies had 400 MB: 2.9 KiB for each replica, 0.5 for its unit, 0.9 for its record, and the rest in maps, sessions and buffers. The collector lets that double.
Idle, such servers took 440 to 630 MiB. With 8,000 units in a relief, the most was 1,128 MiB.

Reading found a second cause. Each deputy's pages could fill 16 MiB while they waited for a returning server's disk, so that part grew with the number of deputies.

**Fix.** The pages of all deputies now share one bound. The settings and the sizing guide count 10 KiB for each copy.

We did not shrink the replica. Its nine parts have 70 to 690 bytes each, and allocating the rarely used ones on demand might save a third, at the price of nil checks all through the rules of replication.
A full disk of 16 TB has about 500 copies at the default unit size, which take 5 MiB. Nor can a server keep to `memory` by refusing copies: the managers place them.

**Tests.** `TestACopyTakesNoMoreMemoryThanTheManualAllows` keeps the figure true. `TestThePagesOfAllDeputiesTogetherDoNotPileUpBeforeASlowDisk` had 34 MiB waiting without the fix, and has 12.

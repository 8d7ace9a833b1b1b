# A mended disk was erased at its second start

**Found by** an independent tester (a model), on real processes.

**How it showed.** A disk from before an accepted loss was tried while its server had the only current copy, and taken out again. At its next start it was refilled from the empty copy.

**Cause.** A primary's copy cannot be set aside, and the first start saved a catalog with the newest epoch. The second start went by that epoch, which is the whole disk's.

**Fix.** A join goes by [each copy's own epoch](healed-servers-copy-overwritten.md), which does not advance while the unit is lost. A copy that was set aside counts as having missed all since its last write.

**Test.** `TestMendedDiskIsSetAsideAtItsSecondStart`. **Cost.** A join lists those copies. Not measured.

# `status` offered a spare on an old disk over a copy with more

**Found by** an independent tester (a model), on real processes.

**How it showed.** An only copy moves within its rack, and leaves a spare. The spare's disk is reverted, and the new copy is lost. The stale copy returns, and takes a closed log. `status` still offered the spare, which "lacks only the writes since the move", and accepting it lost the logged write.

**Cause.** The advice took every spare to be newer than the stale copy, and never looked at its head.

**Fix.** While a unit has a spare, that and the stale copy report their heads, from level 9. A spare that is behind the stale copy is not offered.

**Later,** a second tester (a model) found two gaps. An empty spare reports no head, which counted as not old. It now counts as old once its server has heard of the unit (`TestAnEmptySpareIsNotOfferedOverAWholeCopy`).
And a copy that had salvaged a log reported the head that it had before, so a spare from the middle of that log passed for the newer. Beside a spare it now reports how far its salvage came (`TestASpareIsOfferedOverACopyThatHasSalvagedOnlyIfItHasAllOfTheLog`).

**Test.** `TestASpareOnAnOldDiskIsNotOfferedOverACopyThatHasTakenTheLog`.

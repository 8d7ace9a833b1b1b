# A useless deputy passed for a second disk

**Found by** a design review (a model) in the simulation, and then a tester (a model) on the programs.

**How it showed.** After `disk-lost` of the absent copy, no copy could ever take the log. Yet no approval was logged, and `degraded_writes_total` stayed 0. Servers also chose deputies whose disks had been declared lost, which the log then refused.

**Cause.** Servers were never told of a declaration.

**Fix.** From level 9 they are, as `Node.Diskless`. A primary dismisses a deputy whose dropped copy was declared lost, and chooses no such server. The declaration itself does not end the term: the primary may have died a moment before, and a wrong declaration would then have ended the last log.

**Tests.** `TestADeputyIsDismissedOnceNoCopyCouldTakeItsLog` and `TestNoServerThatWasDeclaredLostIsChosenAsADeputy`.

**What failed on the way.** The leader knew an unfinished rebuild by units that had not changed since the declaration, and the dismissals change them all. `TestABriefRestartStopsNoRebuildOfALostDisk` caught that, and the node's record now says it.

**What remains.** A copy that returns on an empty disk is refilled beside the deputy, and writes are not counted as on one disk meanwhile. The term is kept, since the right disk may yet be mounted.

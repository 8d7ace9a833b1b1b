# One start on an empty disk erased a set-aside only copy

**Found by** a design review (a model), and then on real processes.

**How it showed.** Both servers of a unit were declared lost, and the loss was accepted. One started on an empty disk, and then on its own. Its copy, the only one with the data, was deleted.

**Cause.** An empty start was taken as proof that the declared disk was gone. The record forgot the copy, and a copy that no record listed was deleted.

**Fix.** The record forgets such a copy only if the unit is not in doubt, no loss has been accepted since, and the folder keeps no damaged store. Even then the copy is set aside again if the disk turns up: see [Deleting by absence](../restore/deleting-by-absence.md).

**Test.** `TestEmptyStartLeavesACopySetAside`, `TestDiskThatWasDeclaredLostIsSetAsideAfterItsReplacement`.

**Cost.** After an accepted loss, the record of a replaced disk's copies needs a `discard-aside`.

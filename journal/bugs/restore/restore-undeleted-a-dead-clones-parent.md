# A restore served a volume that it said was in the trash

**Found by** an independent tester (a model), on real processes.

**How it showed.** While a server was down, a clone was destroyed and its parent deleted. A restore printed that the parent was in the trash, but it was served, and took writes.

**Cause.** The restore lists a destroyed volume whose data is left, so that an operator can delete it again. It then took the parent of every listed clone out of the trash, after it had written its note.

**Fix.** A clone that is known to be destroyed needs no parent. For any other, the restore says that the parent has left the trash, in place of the first note, and vouches for none of its clients.

**Cost.** None.

**Test.** `TestARestoreTakesAParentOutOfTheTrashOnlyForACloneThatServes`, which fails without the fix.

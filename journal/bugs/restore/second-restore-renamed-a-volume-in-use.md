# A second restore renamed or deleted a shared volume that was in use

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two shared volumes swapped names, and only a server that a restore then gave up had saved that. They went on under their old names, and clients wrote to them.
A second restore, with that server back, swapped them without a word. A client reconnected, read the other volume, and wrote to it. A missed deletion likewise put a volume in the trash, with all its later writes.

**Cause.** A missed change is taken if nothing has happened to the volume since. That was judged by its dates, and a shared volume's writers move none. Nor did taking a name outdate anybody.

**Fix.** The copies' tables of writers show whether a client has written since the earlier restore. If so the volume stays as it is, like one with a new owner.
If a missed rename is taken, the restore says so, and vouches for no client of either name, since one that has only read has a cache too.

**Cost.** If a missed change of access lists meets such writes, the volume is closed until its lists are set, as one that is not shared is.

**Tests.** `TestASecondRestoreLeavesASharedVolumeThatHasBeenWritten` and `TestARenameThatASecondRestoreTakesOutdatesTheClientsOfBothNames`. Both fail without the fix.

**A second form,** which another tester found after that fix: the first restore had missed a whole new volume of the name. The second gave it the name, as the later one, and the old volume's client wrote to it.
A volume that nothing has described since the last restore now yields its name, and no client of it is vouched for. `TestASecondRestoreLeavesANameWithTheVolumeThatHasHadItSince` shows it.

# The drains of two histories emptied a rack

**Found by** an independent tester (a model), on real processes.

**How it showed.** Each history of a log drained one of a rack's two servers. After the restore both were draining, and no volume could be made.

**Cause.** An earlier fix repeats the drains of both histories, and did not check that they go together. No release had this bug.

**Fix.** If they leave fewer than two racks, the repeated drains are undone, and the restore names them.

**Test.** `placement` `TestTheDrainsOfTwoHistoriesLeaveTwoRacks`.

**Cost.** The drain that is undone may be the one that mattered more.

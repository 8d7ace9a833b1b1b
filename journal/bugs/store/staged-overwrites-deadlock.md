# Whole-chunk overwrites could deadlock a nearly full store

**Found by** an independent tester (a model), by reading the store. Three tries on real disks did not provoke it. A test on the disk in memory then did.

**How it showed.** 64 overwrites of one chunk were queued on a small disk, and one set out late. Most never ended.

**Cause.** Such an overwrite is written to a free slot first, and frees the old one only at its commit. It reserved no room. The later ones filled the disk while they waited for the late one, which then waited for room.

**Fix.** It borrows a chunk's room until its commit. When that would bring the store near its margin, the overwrite goes through the journal, which needs none.

**Test.** `TestLaterOverwritesLeaveRoomForTheOneThatTheyWaitFor`, which fails without the fix.

**Cost.** On a full or nearly full server, whole-chunk overwrites are written twice. Not measured.

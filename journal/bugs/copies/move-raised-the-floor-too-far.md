# A move could raise the floor above the copy that stays

**Found by** an independent tester (a model), by reading.

**How it showed.** A transcript showed the move ending too early. It was not run on real processes.

**Cause.** A move's end makes the seal's head the floor. The primary waited for that head on its own disk and the target's, but not on the secondary's. Had both others then been lost, that copy would have been taken for an old disk.

**Fix.** The primary waits for every current copy.

**Test.** The transcript `uncounted`. In `three-copies`, two stale copies now rejoin in the other order.

**Cost.** None measured.

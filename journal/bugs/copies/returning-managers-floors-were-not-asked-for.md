# A leader never asked a manager that returned for its floors

**Found by** an independent tester (a model), on real processes.

**How it showed.** One manager, cut off from the other two, heard of a write and saved its floor. Both copies were put back, and the cut healed 6 s before a server started. Old data was served.

**Cause.** A leader [asked for floors](floors-lost-at-a-managers-restart.md) only as its term began.

**Fix.** It asks again after each pause of a second.

**Test.** `sim` `TestALeaderAsksAManagerThatReturnsForItsFloors`.

**Cost.** One small call a second to each other manager. Not measured.

**What remained** was [a join between two rounds](join-came-before-a-managers-floors.md).

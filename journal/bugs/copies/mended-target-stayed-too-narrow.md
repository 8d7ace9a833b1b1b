# A move did not end after its target's port was mended

**Found by** an independent tester (a model), by reading the code.

**How it showed.** In a test, the only possible target took 3 MiB/s, so its writers soon stopped waiting for it. At 12 MiB/s they still outran it, and the move had not ended 40 s later.

**Cause.** Once a write had waited too long for a target, none waited for it again in that session.

**Fix.** Writers wait for it again once it takes twice as much as it did then.

**Test.** `TestAMoveEndsOnceItsTargetsPortIsMended` in `sim`.

**Cost.** Each such doubling can hold writes for 5 s once more.

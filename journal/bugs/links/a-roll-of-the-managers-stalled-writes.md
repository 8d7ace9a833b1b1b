# A roll of the managers stalled writes for 200 ms

**Found by** timing `bench roll` in turn with ca46262b. The managers' restarts stalled writes for 221, 93 and 218 ms, where that release took 38 and 41, and 400 in a run that was slow throughout.

**Cause.** While a manager is down, the other nodes dial it ever more seldom, up to 0.6 s apart. It follows the leader long before they have all dialled again, and the operator then stops the next. So a server reached only one manager of three.
It took them for dead, and a write outwaits dead managers for 200 ms. A round's call is routine, so that a fleet does not search for a paused manager, and so it hurried no dial.

**Fix.** A node that finds the managers late dials at once each one that had refused it. A paused manager has refused nobody, so its fleet does nothing more than before.

**Gain.** In three more turns with 2 s of downtime and nothing beside them, the stall was 59, 60 and 55 ms, against ca46262b's 106, 104 and 105.

**Test:** `TestAWriteFindsARestartedManagerAsTheNextOneStops`. Its write took 212 ms in each of 12 runs before the fix.

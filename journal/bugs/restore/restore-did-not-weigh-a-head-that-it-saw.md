# A restore served old data, though it had seen the newer disk

**Found by** reading, and staged on real processes by an independent tester (a model).

**How it showed.** A unit served from a disk that had been put back, since its partner was declared lost. That partner turned up for a restore, with a later acknowledged write, and stalled as the restore committed.
The unit served old data for as long as the stall lasted.

**Cause.** The restore had that copy's head in its inventory, and dropped it. It [left the server](restore-believed-an-absent-copy.md) to show its head after joining.

**Fix.** The restore records the head itself, so the primary weighs it before it first serves. A head is weighed with the term in which it was reached, so the inventory now has that too.
To guess the term from the head's epoch would have saved the field. By reading, a guess that is too low makes a sound disk look ahead, so an inventory that lacks the term is left to its server, as before.

**A second form,** found in the simulation while looking for the same mistake. Every copy had been put back, the unit had taken more writes, and the right disk first turned up for a restore.
The restore saw that it had missed a start, but did not record that as a `Join` does. So it was not weighed, the unit served on, and the resync was free to overwrite the only right copy. The restore now records it.

**Cost.** A few bytes for each copy in an inventory. An old snapshot with an unanswered write can stop its unit needlessly after a restore, as it can without one.

**Tests.** `TestARestoreWeighsAHeadThoughItsServerNeverJoins` and `TestARightDiskThatReturnsForARestoreStopsItsUnit` both read old data without the fix. `TestARestoreServesBesideADeclaredDiskThatIsNotAhead` holds the other side.

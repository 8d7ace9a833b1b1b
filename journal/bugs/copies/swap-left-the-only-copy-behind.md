# A swap left the only copy on the server that it was to relieve

**Found by** an independent tester (a model), on real processes.

**How it showed.** Under heavy writes, `maintenance on s1` made s1 the only current copy of some units, and its reboot gave `EIO`. A `server` verdict uses the same swap.

**Cause.** The new primary waited 50 ms for the old one's writes. With a longer queue on the link it had the lower head, and was dropped.

**Fix.** It waits for the old primary's word, until that server is suspect or has taken as long as a stalled copy may. It also sends the old primary the record, in case that one is cut off from the log, and stops waiting if the session is unknown there.
An old primary whose own disk has stalled hands over at once. `maintenance on SERVER` waits while that server runs and has an only copy, whatever the reason.

**Test.** `TestASwapBehindALongQueueDropsNoCopy`, the transcript `handover`, and `TestMaintenanceDoesNotBeginWhileTheServerHasAnOnlyCopy`. The transcript `deposed-primary` now waits until the old primary is suspect, where it waited 60 ms.

**Cost.** Requests wait for the link's queue during a swap. A queue of over 3 s still ends with the new primary dropped and refilled. Not measured.

**Rejected.** Letting the new primary win although its head is lower. That the higher head wins is also what protects against a disk that was put back.

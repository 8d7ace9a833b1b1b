# A long queue left the only copy on a server in maintenance

**Found by** an independent tester (a model), by trying to break the fix for a change of primary under heavy writes.

**How it showed.** With more than 3 s of writes queued towards the new primary, `maintenance on` returned at once, and the hand-over timed out 3 s later. The old primary then became the only
current copy, so its reboot gave `EIO` until it was back. No data was lost.

**Cause.** The new primary gave up waiting and opened a session. The heads differed by the unacknowledged writes, and the higher head wins.

**Fix.** A new primary whose patience ends first asks the log to drop the old one's copy, and allows a second for that. Its own has every acknowledged write.
While it waits it does not count as stalled, or the old primary would ask first. Nor does it stop waiting because the old primary seems silent: it cannot serve until that one answers or is dropped anyway.

**Test.** `TestASwapThatTakesTooLongLeavesNoOnlyCopyInMaintenance` in `sim`, and the transcript `deposed-primary`. In the tester's script no unit gave an error.

**Cost.** The unit is on one copy until the resync, as before. If the log does not grant the request, requests wait a second longer and the old primary keeps the unit.
So it does if the new primary is found slow.

**What failed.** The first version still gave up on a primary that seemed silent. Behind a queue that took 50 ms, and the test failed as before.
Having the command wait would not have stopped the next swap from doing the same.

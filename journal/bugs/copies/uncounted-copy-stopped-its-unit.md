# With no leader, a copy that the log did not count stopped its unit

**Found by** two independent testers (models), on real processes.

**How it showed.** A move or resync caught up while the managers had no quorum. Its target paused for half a second, and the unit gave `EIO` until a leader was back.

**Cause.** The primary asked the log to count the copy whether or not a leader could hear it. Such a request may commit unheard, so the copy stayed required. Its session was closed at the first silence, and never opened again.

**Fix.** The primary asks only if a leader has answered an empty request in the last 250 ms. Until then it can let the copy go by itself. The reports would have been simpler, but they vouch for a leader for over 2 s.
Once it has asked, it keeps the session through a silence, while it tries to move the epoch on.

**Test.** `TestATargetThatDiesWithNoLeaderStopsNothing`, `TestAMoveThatCaughtUpWithNoLeaderEndsUnderTheNext`, and the transcript `uncounted`.

**Cost.** A copy is counted one round trip and up to one tick of 20 ms later.

**What remains.** If the leader is lost just as it is asked, and the target then dies, the unit waits for one of them. The request may have committed, so going on would not be safe.

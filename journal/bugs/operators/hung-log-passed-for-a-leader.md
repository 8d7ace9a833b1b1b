# A move's target stopped a sound unit while the managers' disks hung

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two managers' disks hung during a drain. The copying ended, and later the target died. The unit gave `EIO`, although both current copies were up.

**Cause.** A primary asks the log to count a copy only if a leader has just answered an empty request, since it then needs that copy until the log decides. This leader answered, but could commit nothing.

**Fix.** The leader answers that request only if its log has committed something in the last 0.5 s. If not, it tries an empty entry first.

**Test.** `TestATargetThatDiesWhileTheLogHangsStopsNothing` in `sim`, and the tester's script.

**Cost.** A copy is counted up to one commit later, and the log gets up to two empty entries a second meanwhile.

**What remains.** If the log stops within about 0.75 s before it is asked, and the target then dies, the unit still waits for one of them. The request may yet commit, so going on would not be safe.

`TestNoWriteAloneWhileARejoinMayCommit` hung the log seconds before the request, which is now not sent. It hangs it as the last chunk goes out, and asserts what it did before.

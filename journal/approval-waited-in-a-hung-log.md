# An approval waited in a hung log, and made a dead server the only copy

**Found by** an independent tester (a model), on real processes.

**How it showed.** While two managers' disks hung, a secondary paused for a second and returned. Ten seconds later the primary died. When the disks recovered, the request from the pause committed,
so the live copy, which had every write, was called stale. The unit waited for `accept-loss`.

**Cause.** The leader confirms its quorum before it lets such a request into the log. That takes only heartbeats, which managers with hung disks answer.

**Fix.** It also waits until [the log has lately committed something](hung-log-passed-for-a-leader.md), and then takes only the requests whose askers still wait.

**Test.** `TestAHungLogLeavesNoApprovalBehind` in `sim`, and the tester's script.

**Cost.** A failover takes one more commit if there has been none for 0.5 s. That was not measured. `TestDeadServerIsWitnessedInOneEntry` counts that empty entry too.

**What remains.** A request that comes within 0.5 s of the last commit before a hang can still lie in the log.

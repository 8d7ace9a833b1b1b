# An approval waited in a hung log, and made a dead server the only copy

**Found by** an independent tester (a model), on real processes.

**How it showed.** While two managers' disks hung, a secondary paused for a second and returned. Ten seconds later the primary died. When the disks recovered, the request from the pause committed,
so the live copy, which had every write, was called stale. The unit waited for `accept-loss`.

**Cause.** The leader confirms its quorum before it lets such a request into the log. That takes only heartbeats, which managers with hung disks answer.

**Fix.** It also waits until [the log has lately committed something](hung-log-passed-for-a-leader.md), and then takes only the requests whose askers still wait.

**Test.** `TestAHungLogLeavesNoApprovalBehind` in `sim`, and the tester's script.

**Cost.** A failover takes one more commit if there has been none for 0.5 s. That was not measured. `TestDeadServerIsWitnessedInOneEntry` counts that empty entry too.

**What remains.** A request that comes within 0.5 s of the last commit before a hang can still lie in the log. Another tester (a model) showed that on real processes, and
`TestAnApprovalThatEntersTheLogAsItHangsCommitsLate` is expected to fail. Nothing is lost: the unit waits for its primary, or for `accept-loss`.

No check before the entry can close it, since the disks can hang just after any check, and no later entry can overtake it. Once it has committed, the log cannot know that the dead primary never used it.
The primary could promise its partner, on disk, never to use that approval, and the partner could show the log that promise. The second attempt below did that, in memory.
A second step in the log would not do, since the disks can hang under that one too. The promise would make a stale copy current again on its own word, and a later, real request names the same epoch.
So a primary that had promised would need one more commit before it wrote alone, and a mistake there would lose writes where today a unit only waits.

**An attempt that was not kept.** The leader committed an empty entry before every change, and no longer went by a commit of the last 0.5 s. The test then stopped showing the bug, but only because its disks hang before the request.
Disks that hang between the two entries leave the approval in the log as before. So it narrows the window to one commit, closes nothing, and adds a commit to every change that a server asks for.

**A second attempt, also not kept.** It took about 75 lines.

1. A primary whose request got no answer, and that is in step with its partner again, waives any approval of that epoch, and tells the partner.
2. An approval's record names the epoch in which it was asked for. If that was waived, the primary commits a `Renew` before it writes alone.
3. The partner, now stale, shows the log the waiver. The log makes it the only copy if the record is unchanged, and the primary has not restarted and is not unheard.

With it the test no longer showed the bug. But a story aimed at it lost a write. The partner takes the unit back, and acknowledges `4`. Then the power fails, the managers' disks are put back to
just after the approval, and of the servers only the old primary returns. It serves `3`. Without the attempt, `4` is never acknowledged.

Every other way for a stale copy to become current first stores its name on each current copy, so that a log which has lost its end hides nothing. This one cannot, as the primary is dead by then.
The waiver would have to go on its disk as such a nomination, and by reasoning a primary that is put back with its memory would forget both. That needs the model, and a wait that loses nothing is the better fault until then.

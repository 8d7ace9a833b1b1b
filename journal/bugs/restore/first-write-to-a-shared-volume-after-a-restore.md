# An attach's first write to a shared volume after a restore got EIO

**Found by** two independent testers (models), on real processes.

**How it showed.** An `attach` ran through a restore of the managers. Its next write got `EIO` at once, though it began 8 s after the restore. The write after that succeeded.

**Cause.** A restore fences every writer, and the `attach` learnt of that only from a refused write. On a shared volume such a write is [never repeated](../owners/overlapping-writes-after-a-needless-fence.md): an earlier attempt may have landed, and another client may have written there since.

**Fix.** A heartbeat's answer now names the last restore. A socket's writer that registered before it, and has no write open, asks for a new generation before its next write. The log decides as it did before.
That rule has since been [widened to releases](../owners/new-client-of-a-fenced-shared-socket.md), and compares generations.
The log's last gap, which gateways already knew, was considered and not used. A restart of the managers leaves one too, and the next write would then have needed a leader.

**Test.** `sim` `TestAnIdleAttachWritesToASharedVolumeAfterARestore`. On real processes that write got `EIO` before, and succeeds now.

**Cost.** One field in a gateway's delta, and one in its answer to `attach`. The renewal is the one that the refusal used to cause. Speed was not measured.

**What that left.** A write that waited through the restore, or began before the next heartbeat, still got `EIO` (`TestAWriteToASharedVolumeOutwaitsARestore`).
The unit forgot the numbers of a writer that it fenced, so its refusal did not say whether the write had landed. To repeat it could make it take effect twice.

**What was tried.** `attach` repeated a refused write if a restore had come since its generation. That closed the test. But a write that had landed, and whose answer was lost, then landed again on top of another client's later write.
`TestAWriteThatLandedOnASharedVolumeIsNotRepeatedAfterARestore` shows that, and stays as a guard. The attempt was dropped, so it has no cost.

That gap [has since been mended](../owners/fenced-sharers-could-not-repeat-a-write.md): units keep those numbers.

# `accept-loss` ignored a closed log

**Found by** an independent tester (a model), in the first test of [closed logs](../../design/closed-logs.md).

**How it showed.** A deputy rebooted, and was dismissed. The primary then lost its disk, and the dropped copy returned. That copy and the closed log had every write. `accept-loss` served old data, and the log was deleted once two copies were current.

**Cause.** Only a restore gave a closed log to a stale copy. I had taken a dismissed log to be good for repairs alone, since it can give no relief.

**Fix.** When a keeper shows a log whose unit's only current copy is down or lost, the leader has the record name that log again, as a restore does. The stale copy applies it, and `accept-loss` is refused until it has.
The log still gives no relief, since the primary may have written alone. A primary that returns dismisses the deputy again, and does not wait for it.

| option | why not |
| --- | --- |
| Offer the log only once the primary's disk is known to be lost | `status` offers `accept-loss` for a primary that is merely dead. |
| Have `accept-loss` itself ask for the log | Its dry run would change the record, and the leader would need a list of all closed logs. |
| Keep the dismissed deputy in the record | It would also cover a keeper that is away. It is the first option of the design, and was too large a change for the time left. |

**What is left.** The managers know of a closed log only while its keeper shows it. If that server is away too, `accept-loss` does not mention it, and the log goes after its return (`TestAcceptLossWaitsForAClosedLogWhoseKeeperIsAway`).

**Tests:** `TestAStaleCopyTakesAClosedLogBeforeItIsAccepted` and `TestAPrimaryThatReturnsDoesNotWaitForALogThatWasOffered`.

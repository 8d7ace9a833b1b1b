# The repeat of a call that had succeeded was refused

Found by an independent tester (a model), on real processes.

**How it showed.** `release-volume` succeeded, and the next workstation took the volume. With the volume's servers away, a repeat with the same `Idempotency-Key` got 409, "nothing was done", and the advice to add `--force`.
That would have released the next owner. `use-aside` and `accept-loss` were refused likewise once their server had stopped.

**Cause.** Those commands ask servers before they go to the log, and only the log recognised a repeat. The release guessed from whether the volume had writers.

**Fix.** A call that the log has had skips those checks, as `delete-volume`, `set-shared`, `remove` and the changes of managers already did. The other commands check only their arguments and the caller.
And if a check refuses a call whose success has reached the log meanwhile, from an earlier leader, the success is answered. No test provokes that race.

Skipping the check was not enough for a release, which also waits afterwards until the servers have the fence. A repeat may not simply skip that too: the first call may have ended in 503, with the old owner still writing.
So the log now notes that the fence has arrived (`Command.Fenced`), and only then does a repeat succeed without the servers.

**Cost.** One more entry in the log for each release without `--force`, and a field in format 5. No catalog has the note, so after a restore from an earlier backup the repeat asks the servers again, and gets 503 while they are away.

**Tests.** `TestARepeatedReleaseSucceedsWhileTheServersAreAway` and `TestARepeatedAcceptanceSucceedsWhileItsServerIsAway` fail without the fix. `TestARepeatedReleaseWaitsForAFenceThatHasNotArrived` guards the other side.

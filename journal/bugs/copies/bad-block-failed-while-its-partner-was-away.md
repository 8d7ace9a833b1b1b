# A bad block gave `EIO` at once while its other copy was away for a moment

**Found by** an independent tester (a model), on real processes.

**How it showed.** One block of the primary had rotted, and the secondary was paused for a second or rebooted. A read failed after 0.01 s, even with a deadline of an hour. A second later it was right.

**Cause.** The primary passed over a stale copy whose server was `down`, and then said that no copy had the block. No gateway retries that answer.

**Fix.** While a stale copy is away, the primary answers that it is busy. So the request's own limits decide. A block that is known to be lost still fails at once.

**Tests.** `TestAReadOfABadBlockWaitsForItsStaleCopy` and `TestAReadOfABadBlockEndsThoughItsStaleCopyStaysAway` in `sim`.

**Cost.** If the stale copy neither returns nor is rebuilt, the error comes late: after 120 s in the second test, since a request to a unit that serves others counts as queued.

**Faults in the first fix.** Another tester (a model) found two on real processes. The primary tried for 10 s before it answered, and held the read's range meanwhile, so writes to sound blocks there waited up to 20 s.
It now answers at once, and the request waits at its gateway (`TestAReadThatWaitsForAnotherCopyHoldsUpNoWrite`). And the wait ended once the unit was rebuilt, though the absent server was kept as that block's source.
Now any stale copy or source that does not answer is waited for, whether or not it is `down` (`TestAReadOfAMissingBlockWaitsForItsSource`).

# A bad block gave `EIO` at once while its other copy was away for a moment

**Found by** an independent tester (a model), on real processes.

**How it showed.** One block of the primary had rotted, and the secondary was paused for a second or rebooted. A read failed after 0.01 s, even with a deadline of an hour. A second later it was right.

**Cause.** The primary passed over a stale copy whose server was `down`, and then said that no copy had the block. No gateway retries that answer.

**Fix.** While a stale copy is away, the primary keeps trying, and then answers that it is busy. So the request's own limits decide. A block that is known to be lost still fails at once.

**Tests.** `TestAReadOfABadBlockWaitsForItsStaleCopy` and `TestAReadOfABadBlockEndsThoughItsStaleCopyStaysAway` in `sim`.

**Cost.** If the stale copy neither returns nor is rebuilt, the error comes late: after 120 s in the second test, since a request to a unit that serves others counts as queued. A write to that block can wait 10 s for the read.

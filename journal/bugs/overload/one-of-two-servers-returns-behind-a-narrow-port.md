# One of two servers returns behind a narrow port

**Found by** an independent tester (a model), on real processes, while trying to break [the bound on a write's wait](narrow-stale-copy-failed-its-writers.md). The build before that bound has it too.

**How it showed.** With two servers, one returned behind a port of 1 MiB/s. Four clients with 48 to 60 MiB under way each got `EIO` after two minutes, in 3 runs of 3. There was no `slow` verdict.

**Cause.** Units which nobody had written rejoin at once, so their writes need the narrow copy, and two servers give no measure by which one is slow.

**Fix.** The gateway's windows keep most writes back. In 4 runs of 96 they still let out over two minutes' worth, so [a request now waits while others as old are answered](../../design/waiting-is-not-failing.md).
Writes still failed in 2 runs of about 270. In the one that was traced, small pieces had been held for 153 s by a primary that was at work, and that last limit ended them.

**Why the windows let out so much.** A write's route named every follower, learners too. So units that still wrote alone, and were answered in 5 ms, shared a window with those that needed the narrow port.
In a trace it grew from 1 to 26 MiB in 0.4 s, and each unit that stalled gave its room to the next. A route now names only the copies that a write waits for.
Some piece had waited 40 s or more in 16 runs of 32, and up to 133 s. None did in 40 runs after.

The last limit is simpler too. It waits while any piece is answered after 30 s, since a primary's throttle can change their order by more than the 15 s that counted as "as old".

**The twin.** A lone writer whose own port narrowed as its partner returned was listed with no test. A story of that kind fails at 210e7ef8, where small writes got `EIO` after two minutes behind 192 MiB.
It already passed at 4cb8ab0a, so the windows had cured it. About 90 lighter variants failed on neither. It is `TestALoneWritersPortNarrowsAsItsPartnerReturnsAndFailsNoWrite`.

**Test.** `sim` `TestOneOfTwoServersReturnsBehindANarrowPortAndFailsNoWrite`, and `TestWritesThatWaitForNoLearnerHaveARouteOfTheirOwn`. With all writes sent at once, and none made during the absence, it did not show.

**Cost.** The writers go at the narrow port's pace.

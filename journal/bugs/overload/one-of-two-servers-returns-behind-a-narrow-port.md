# One of two servers returns behind a narrow port

This bug is rarer, but still open.

**Found by** an independent tester (a model), on real processes, while trying to break [the bound on a write's wait](narrow-stale-copy-failed-its-writers.md). The build before that bound has it too.

**How it showed.** With two servers, one returned behind a port of 1 MiB/s. Four clients with 48 to 60 MiB under way each got `EIO` after two minutes, in 3 runs of 3. There was no `slow` verdict.

**Cause.** Units which nobody had written rejoin at once, so their writes need the narrow copy, and two servers give no measure by which one is slow.

**Fix.** The gateway's windows keep most writes back. In 4 runs of 96 they still let out over two minutes' worth, so [a request now waits while others as old are answered](../../design/waiting-is-not-failing.md).
Writes still failed in 2 runs of about 270. In the one that was traced, small pieces had been held for 153 s by a primary that was at work, and that last limit ended them.
Next, find why the windows let out so much.

**Test.** `sim` `TestOneOfTwoServersReturnsBehindANarrowPortAndFailsNoWrite`, which is allowed to fail. With all writes sent at once, and none made during the absence, it did not show.

**Cost.** The writers go at the narrow port's pace.

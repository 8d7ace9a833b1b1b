# One of two servers returns behind a narrow port

This bug is open.

**Found by** an independent tester (a model), on real processes, while trying to break [the bound on a write's wait](narrow-stale-copy-failed-its-writers.md). The build before that bound has it too.

**How it showed.** With two servers, one returned behind a port of 1 MiB/s. Four clients with 48 to 60 MiB under way each got `EIO` after two minutes, in 3 runs of 3. There was no `slow` verdict.

**Cause.** Not isolated. The likely one is that units which nobody had written rejoin at once, so their writes need the narrow copy, and two servers give no measure by which one is slow.

**Fix.** None was tried: it was found too late to test one.

**Test.** `sim` `TestOneOfTwoServersReturnsBehindANarrowPortAndFailsNoWrite`, which is expected to fail. With all writes sent at once, and none made during the absence, it did not show.

**Cost.** No fix, so no cost.

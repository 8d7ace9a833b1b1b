# An idle server with a hung disk was approved as the only copy

An independent tester (a model) saw such an approval on real processes, after a false `down` in an overload. The simulation showed one way to it; that it was the tester's way is not proven.

**How it showed.** A disk hangs while its server has no writes, and the partner cannot have it dropped. The partner is then away for a moment. The hung server went on alone, and the unit was unavailable until its disk recovered. Nothing was lost.

**Cause.** A copy holds its request back while its disk is stalled, but that counted only the store's work, and not the idle disk's probe.

**Fix.** A probe that hangs holds the request back too. It does not count as a stall elsewhere, since an only copy would then refuse reads that it can answer.
A hang that the probe has yet to find, which takes about 10 s, is like one that begins just after the approval.

**Test.** `sim` `TestAnIdleServerWithAHungDiskDoesNotBecomeTheOnlyCopy`. A first form passed without the fix: with working managers, the partner drops the hung copy in time.

**Cost.** If the partner is really dead, reads wait for the hung disk too. That is [an open bug](hung-survivor-fails-reads.md).

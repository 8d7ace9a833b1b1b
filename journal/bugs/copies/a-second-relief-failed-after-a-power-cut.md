# A second relief failed after a power cut

**Found by** an independent tester (a model), with real processes. It failed in 3 runs of 3.

**How it showed.** A primary lost power, and lacked some writes in flight that its deputy had. Its partner relieved it, and later died. The first primary returned, and the unit gave `EIO` though the new deputy ran.

**Cause.** A deputy's log begins with its primary's tail. A stale copy kept no tail while it took a log, so the next log began after the writes that the first primary lacked.

**Fix.** The copy that may relieve keeps the changes that are not known to be agreed, as a current copy does.

**Test:** "A primary crashes without a write that its deputy has" in `replica/testdata/deputy`.

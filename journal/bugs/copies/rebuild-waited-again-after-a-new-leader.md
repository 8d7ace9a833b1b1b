# A rebuild that had begun waited again under a new leader

An independent tester (a model) found it on real processes. The fix for [fresh copies that inherited a stall](fresh-copy-inherited-a-stall.md) had caused it.

**How it showed.** A stalled copy's rebuild had begun, the leader changed, and the target restarted. The move stayed paused for a whole `rebuild-after`.

**Cause.** The move raised the unit's epoch past the one in the logged stall, and a stall that had reached its limit was never logged again.

**Fix.** A copy that is being rebuilt for a stall inherits it, whatever its epoch. A stall at its limit is logged again when its units change.

**Test.** `policy` `TestARebuildThatHasBegunOutlastsItsLeaderAndAPause`. The tester's case passes on real processes, in one run.

**Cost.** At most one more entry a second, while the records of stalled units change.

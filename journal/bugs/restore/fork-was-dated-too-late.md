# A fork was dated too late if the managers had restarted since

**Found by** an independent tester (a model), on real processes.

**How it showed.** A writer was taken off a list, and the managers restarted. They were put back, and another writer was added. After the restore, the removed writer could write again.

**Cause.** A fork was seen only where one history's last epoch lay in a gap of the other. A restart takes that epoch past the gap, or into a later one.

**Fix.** The fork is the first gap that one history has and another went past without (`placement/restore_fork.go`). That date also replaces the one that the exposed log took from a single epoch.

**Test.** `placement` `TestAForkIsDatedByTheFirstGapThatOneHistoryLacks`.

**Cost.** None known.

**What remains.** A catalog of an earlier release lists no gaps, so only its last epoch counts.

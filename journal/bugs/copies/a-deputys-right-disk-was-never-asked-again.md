# A deputy's right disk was never asked again

**Found by** an independent tester (a model), with real processes.

**How it showed.** A primary was dead, and its deputy started without its disk mounted. The operator gave the primary up, and restarted the deputy on its own disk. The unit stayed unavailable, and `accept-loss` then lost a write that the log had.

**Cause.** A copy that had found the log of no use kept that finding until the unit's next epoch. A deputy's start makes none.

**Fix.** The finding holds only for the process that gave it.

**Test:** "A deputy starts on an empty disk" in `replica/testdata/deputy`.

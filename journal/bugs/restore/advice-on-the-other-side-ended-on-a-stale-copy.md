# The manual's way to the other side ended on a stale copy

**Found by** an independent tester (a model), by following the manual on real processes.

**How it showed.** After opposite restores, the manual said to run `use-aside` on the servers of the side that was not offered. Where that side's second server had been stale, the second command replaced the current copy with the stale one.

**Cause.** The advice was wrong. `use-aside` serves the copy that it is told to, keeps the one that it replaces, and prints the command that changes back.

**Fix.** The manual says to name only the servers that had that side's current copies. No code changed, so there is no test.

**Cost.** The operator has to know which those were, or compare the copies.

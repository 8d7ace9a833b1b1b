# A copy whose clock was stopped lost the wait that it had inherited

An independent tester (a model) suspected it, from reading the planner. The planner's model shows it.

**How it showed.** A stalled copy's server is in maintenance for the first 10 s of a new leader's term. Its wait for a rebuild began again.

**Cause.** The end of a copy counts as progress for those that have waited no longer. With no such end, and no wait yet in this term, zero was compared with zero.

**Fix.** It counts only if a copy has ended.

**Test.** `policy` `TestAnInheritedWaitOutlastsAPauseEarlyInTheTerm`. It was not run on real processes.

**Cost.** None.

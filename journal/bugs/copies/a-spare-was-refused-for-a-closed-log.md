# A spare was refused for a closed log

**Found by** the check from outside, once, in [a run of CI](a-drain-outran-a-verdict.md).

**How it showed.** An only copy had moved within its rack, and the new copy was lost. `status` offered the spare on the old server.
`accept-loss` refused it, since the dead stale copy "can still take the latest writes" from a former deputy. That deputy's disk had been emptied.
A copy of the scenario that forces this order met the refusal in 6 labs of 6. Another met it with a deputy whose log was whole.

**Causes.** There were two.

1. The log of an emptied deputy stayed listed. The planner believed a report of "no logs" only if that server had applied the unit's latest epoch.
   But a server gets no delta for an epoch that does not concern it, and a former deputy is not told of the unit. So if the unit changed again
   before the next report, the log stayed until some other news came. It would also have held up that server's drain.
2. The guard took every copy but the primary's to lack what a log has. A spare was the primary while that log was written.

**Fix.** The report also counts if the server is to be told of no later change of a unit.
The guard asks the spare for its head, and passes it if that has reached the floor, which the move's end had raised.
A spare on a reverted disk is still refused, and so is one whose successor's writes have raised the floor.

**Tests.** `TestTheLogOfAnEmptiedDeputyIsUnlistedThoughItsUnitHasChangedSince`, `TestASpareIsAcceptedBesideAClosedLogThatItWroteItself`,
`TestASpareOnAnOldDiskIsNotAcceptedBesideAClosedLog`. The scenario no longer excuses the refusal.

**What failed.** The first three stories passed without the fix. Two waited 10 s after emptying the deputy, so that it reported in time.
In the third, the verdict on the dead copy came afterwards, and that is news for every server.

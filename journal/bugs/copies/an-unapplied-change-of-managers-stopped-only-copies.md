# An unapplied change of managers stopped only copies

**Suspected by** an independent tester (a model), and shown in the simulation. It was not staged on real processes.

**How it showed.** The managers' disks hang with a `managers add` or `remove` in their logs. An only copy that reached all of them, and one gateway of three, gave `EIO`.
The suspicion was that most gateways would not help either. That was wrong: with two of three, it served in all of 32 timings.

**Cause.** A manager confirmed no server while its log had an unapplied change of membership, since others might have gone on without it.

**Fix.** It refuses only from the second such change. Most voters before one change and most after it overlap. So one of any quorum has the later process, or the second change, in its log.

**Tests.** `TestAnOnlyCopyServesWhileAChangeOfManagersIsUncommitted` failed before. `TestNothingIsSettledBehindTwoChangesOfMembership` guards the refusal.

**Cost.** None. Managers that have applied a change still do not count together with those that have not.

# A manager with another log was listed as a follower

**Found by** an independent tester (a model), on real processes.

**How it showed.** A manager that was down during a restore returned with its old log. After a power cut, `status` advised `managers release`.
It was then listed as a follower, but stored nothing, so the death of one other manager stopped the cluster.

**Cause.** A release ended its wait whatever the obstacle was. Only that wait reported a log of another cluster, while the leader's messages were dropped in silence.

**Fix.** A manager refuses the release if most voters have another log. That alone would miss one that is released while it hears nobody.
So a manager that drops a leader's heartbeats for that reason also says that it waits, and why, until it hears a leader of its own log.

**Cost.** `managers release` then fails, and names that manager, though it has released the others.

**Test.** `TestAReleaseHidesNoManagerWithAnotherLog` has both cases, and both fail without the fix.

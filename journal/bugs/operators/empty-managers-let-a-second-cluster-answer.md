# Managers on empty disks let a second cluster answer

**Suspected by** an independent tester (a model), and shown on real processes.

**How it showed.** `cluster.toml` had no `cluster` line, and listed three managers of each of two clusters. Two of one cluster's ran on empty disks, and waited for their third. `volume create` succeeded, in the other cluster.

**Cause.** Since [replacing managers looked like an outage](replacing-managers-looked-like-an-outage.md), every cluster took any empty manager to be waiting to join it.

**Fix.** An empty manager says which managers its settings name, and the client passes that on. Only a cluster that has or had one of those leaves it out of the count.

**Rejected.** Counting every empty manager that lists itself would refuse a cluster that grows from one to three with the full list in each file.

**Test.** `TestNoClusterAnswersForManagersThatWaitForOthers` failed before.

**Cost.** One more header, which the last release ignores.

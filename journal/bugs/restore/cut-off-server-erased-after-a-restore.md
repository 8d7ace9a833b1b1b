# A server that ran through a restore erased its disk

**Found by** an independent tester (a model), by using the operator's tools on real processes.

**How it showed.** A server was cut off during a restore, and named with `--gone`. When the cut healed it deleted every copy, an only current one included.

**Cause.** Only a join checked for disks that a restore had left out. This process never joined again: it watched, and got a full delta with no units.

**Fix.** [Deleting by absence](deleting-by-absence.md) has the rule that keeps the data. A process also retires, and fails its health check, on a delta from a restore that is later than its own join.

**Test.** `TestServerThatRanThroughARestoreKeepsItsDisk`.

**Cost.** None in use.

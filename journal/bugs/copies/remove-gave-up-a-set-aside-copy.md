# `node remove` gave up a set-aside only copy without asking

**Found by** an independent tester (a model), by using the operator's tools on real processes.

**How it showed.** A server that had been declared lost came back with the only copy of a unit's data, set aside. `node remove` succeeded with no question, and the copy was out of reach.

**Cause.** `remove` ignored every copy that `disk-lost` had set aside, even once the disk was back or a loss had been accepted.

**Fix.** It ignores one only while the disk has not turned up, the unit is not in doubt, and no loss has been accepted since. Otherwise it refuses, and names `discard-aside`. Entries of earlier formats keep their outcome.

**Test.** `TestServerIsNotRemovedWithACopyThatMayBeTheOnlyOne`, `TestDiskThatTurnsUpLevelStopsNothing`.

**Cost.** One more command in those cases.

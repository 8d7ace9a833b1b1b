# One read of a bad block made its unit count as unavailable

An independent tester (a model) saw it on real processes.

**How it showed.** While a read waited for the absent copy of a bad block, `status` counted the unit as unavailable. It served every other request, and the runbook says that the count leaves out bad blocks.

**Cause.** A gateway reported a unit as stuck for any request that had waited for seconds.

**Fix.** It leaves out a read that the server has told to wait for another copy.

**Test.** `sim` `TestAReadThatWaitsForAnotherCopyLeavesItsUnitAvailable`.

**Cost.** If the unit stops while that is its only request, the count rests on the servers' reports, as for an idle unit.

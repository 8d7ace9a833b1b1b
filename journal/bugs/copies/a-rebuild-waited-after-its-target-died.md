# A rebuild waited for a cooldown after its target died

**Found by** an independent tester (a model), in a lab of 21 servers.

**How it showed.** A server died, and then the target of its unit's rebuild. The unit stayed on one copy for ten more minutes, "having moved lately", though it had never moved.

**Cause.** Cancelling a move started a cooldown, as finishing one does.

**Fix.** From level 7 the log drops the cooldown if the unit is on one copy, and the cancelled move's target is down, draining or lost. The leader cancels for a dead target only after `rebuild-after`, so a flapping link cannot use this.
Changing the target in place of cancelling was considered. With no other server to take the unit, the old target's drain would then never end.

**Test.** `TestARebuildGoesOnAfterItsTargetDies`. The checks of P5 in the random runs and the property test now allow for this case.

**Cost.** None.

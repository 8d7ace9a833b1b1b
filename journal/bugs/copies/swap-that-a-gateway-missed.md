# A gateway that missed `use-aside` let an open client read on

**Found by** a developer (a model), by reading the gateway's routes, and then shown in the simulation.

**How it showed.** An `attach` was cut off while an operator went back to a copy that had been set aside. The gateways lost the managers just as that was committed. When the `attach` returned, one connection read both histories.

**Cause.** The epoch of the last swap was only in the volume's record, which comes from the managers. A gateway also learns units' records from servers.

**Fix.** The unit's record has it too, so no gateway can learn the new route without it.

**Test.** `sim` `TestNoConnectionReadsAcrossASwapThatItsGatewayMissed`, which fails without the fix. It was not tried on real processes, where the moment is too short to aim at.

**Cost.** One more field in a unit's record, which is empty unless it was swapped. Such a gateway still serves that connection the volume's other units, whose data has not changed.

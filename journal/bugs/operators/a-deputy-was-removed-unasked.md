# A deputy was removed unasked

**Found by** a design review (a model) in the simulation, and then a tester (a model) on the programs.

**How it showed.** One copy was away, and the primary lost its disk. `node drain` called the deputy drained, and `node remove` asked nothing. The returning copy never asked a removed server for its log, and the unit gave `EIO`. `disk-lost` and `maintenance on` of the deputy listed no risk either.

**Cause.** Each guard listed a server's roles by hand, and none had been told of deputies.

**Fix.** They all ask [the table of duties](../../design/one-table-of-duties.md). `remove` refuses a deputy unless it, or the copy that would take its log, has been declared lost, and a drain waits. The log refuses from level 9, and the leader below that. `disk-lost` lists the unit while its primary does not work, and `maintenance on` also asks that primary to answer.

**Tests.** `TestADeputyIsNotRemovedUntilItsUnitHasTwoCopies`, `TestMaintenanceOfADeputyAsksItsPrimary` and `TestTheLogKeepsADeputy`.

**Cost.** A deputy's drain lasts until the absent copy is back or rebuilt.

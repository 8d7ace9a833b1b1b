# A second `disk-lost` let `remove` forget a copy that might be the only one

**Found by** an independent tester (a model), by reading. A test of the log's state confirmed it; it was not run on real processes.

**Cause.** A copy could be forgotten if no loss had been accepted since its server's last declaration, and a second declaration moved that epoch.

**Fix.** Accepting a loss makes the unit's declared copies ordinary set-aside ones.

**Test.** `TestSecondDeclarationForgetsNoCopyFromBeforeAnAcceptedLoss`. **Cost.** None known.

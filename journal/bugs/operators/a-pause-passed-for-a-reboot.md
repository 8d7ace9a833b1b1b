# A pause passed for a reboot

**Found by** a model, as a lead. A developer (a model) reproduced it in the simulation.

**How it showed.** A server in maintenance paused for 4 s, and `maintenance off` succeeded with the reboot still ahead.

**Cause.** Being marked down counted as the reboot, and so did the lifting of that verdict.

**Fix.** Only a restart counts, or the end of a verdict from before the maintenance, which is a repair. A server that is down is waited for too.
If it is down after two minutes, maintenance ends as it used to, since its units would otherwise never be rebuilt.

**Tests.** `TestAPauseIsNoReboot` and `TestMaintenanceEndsForAServerThatStaysDown`.

**Cost.** Changing a cable that had no verdict needs `--no-wait`. A dead server's maintenance ends two minutes later.

**What remains.** A pause counts if it spans the start of the maintenance, or the end of those two minutes.

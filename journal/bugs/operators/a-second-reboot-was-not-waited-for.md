# A second reboot in one maintenance was not waited for

**Found by** an independent tester (a model).

**How it showed.** A script was interrupted between a reboot and `maintenance off`, and run again. `off` now succeeded before the second reboot began, so the partner went down too, and a client got `EIO`.

**Cause.** `off` looks for a restart since the last decision on maintenance. A repeated `on` made no decision.

**Fix.** From level 7, each `on` that names a server makes one (`TestARepeatedMaintenanceWaitsForItsOwnReboot`).

**Cost.** After a repeated `on` with no reboot, `off` needs `--no-wait`.

**Still open at level 6,** where the entry must do what the last release does (`TestAtLevel6ARepeatedMaintenanceIsRecorded`).
The command could turn maintenance off and on again. That was not built, since units could begin to move in between, and the second step can be refused.

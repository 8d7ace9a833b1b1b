# `maintenance off` succeeded before the reboot began

**Found by** a review of the manual, by a model.

**How it showed.** A script orders a reboot, and runs `maintenance off` at once. The server still answers, so the command succeeds, and the script stops a partner while the first goes down.

**Cause.** A server that has not left looks like one that is back.

**Fix.** Before it changes anything, the command waits until the decisions show that each named server has restarted or been down since its maintenance began. A lifted verdict on its links counts too, since the runbook advises maintenance for the repair of a cable.
After two minutes it refuses, and maintenance stays on. Its first line names `--no-wait`, for a reboot that was called off. It uses only questions that c42e6f0d's managers know.

**Rejected.** Succeeding after some time would break no script, but would again claim what is not known. Asking systemd whether the machine is stopping misses a delayed or remote reboot.

**Tests.** `TestMaintenanceDoesNotEndBeforeTheRebootBegins` and `TestMaintenanceForACableNeedsNoReboot`. `TestMaintenanceOffWaitsForARebootThatHasNotBegun` runs the command on a lab.

**Cost.** A script that ends maintenance with no reboot, or after rebooting only part of a rack, needs `--no-wait`. Three of the project's own checks did so.

**Later,** [having been down stopped counting](a-pause-passed-for-a-reboot.md).

**What remains.** Any restart counts, so one that precedes the reboot ends the wait. The whole cluster's maintenance, the API, and maintenance that is older than all kept decisions do not wait.

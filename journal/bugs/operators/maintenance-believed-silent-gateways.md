# `maintenance on` believed silent gateways, and overlooked the managers

**Found by** an independent tester (a model), on real processes.

**How it showed.** The command rightly waited for a partner that was cut off. All gateways paused for 5 s, and it exited 0. It also succeeded if the managers were reached only through the servers that were to stop. Both gave `EIO`.

**Cause.** The [first fix](maintenance-called-a-reboot-safe.md) took "no gateway reports" for "no gateway runs". And it assumed that nothing told of links to managers, though each report has them.

**Fix.** Only a cluster with no gateway in service needs none. The same search also looks for a chain from the partner to most managers.

**Tests.** `TestMaintenanceWaitsOnThroughTheSilenceOfAllGateways` and `TestMaintenanceWaitsWhileTheManagersAreReachedOnlyThroughTheServer`.

**Cost.** With every gateway stopped, `maintenance on SERVER` needs `--no-wait`. Links between managers are still not looked at.

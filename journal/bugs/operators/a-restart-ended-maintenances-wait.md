# A gateway's restart ended the wait of `maintenance on`

**Found by** an independent tester (a model), in a lab.

**How it showed.** The managers were reached only through one rack, and `maintenance on` for it rightly waited. A gateway restarted, and the command succeeded. With that rack stopped, a write got `EIO`.

**Cause.** A manager that a report did not call cut counted as in reach. A new process reports before it has judged any link.

**Fix.** From level 7 a report also lists the managers whose links are unknown, and those do not count. Calling them cut would have needed no level, but `status` would then show cuts at every start.

**Test.** `TestMaintenanceWaitsWhileTheManagersAreReachedOnlyThroughTheServer`.

**Cost.** None.

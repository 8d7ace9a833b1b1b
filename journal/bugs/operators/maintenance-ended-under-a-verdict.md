# `maintenance off` ended while its server still counted as down

**Found by** an independent tester (a model), who rebooted servers in turn.

**How it showed.** The next `maintenance on` waited a second for an "only current copy": twice in our ten reboots in a lab.

**Cause.** The resync had ended, so both copies were current. But the `down` verdict lifts a little later, and `on` counts no copy on such a server.

**Fix.** `off` also waits for that verdict to lift.

**Test.** `TestOnceMaintenanceHasEndedThePartnerMayBeStopped`. A first version kept the server away for 10 s, and never failed. It takes a return just after the verdict.

**Cost.** That second moves from `on` to `off`.

# use-aside missed an attach that had just lost its access

**Found by** an independent tester (a model), on real processes.

**How it showed.** The runbook takes other workstations off the lists before `use-aside`. The command then went ahead under one that was still connected. With the lists put back, one connection read both histories, and on a shared volume it wrote from its cache.

**Cause.** A gateway refused a heartbeat before it counted its sender. `delete` and `set --shared` go by the same count.

**Fix.** A gateway goes on counting an `attach` that it has counted, whatever its access.

**Test.** `sim` `TestAnAttachThatLostItsAccessStillHasTheVolumeOpen`, which fails without the fix.

**Cost.** An `attach` that has lost its access holds these commands up until it is stopped or its credential is revoked. The refusal names it.

**What failed.** Counting every caller let a workstation that never had access hold up a deletion.

# use-aside missed an attach that had just lost its access

**Found by** an independent tester (a model), on real processes.

**How it showed.** The runbook takes other workstations off the lists before `use-aside`. The command then went ahead under one that was still connected. With the lists put back, one connection read both histories, and on a shared volume it wrote from its cache.

**Cause.** A gateway refused a heartbeat before it counted its sender. `delete` and `set --shared` go by the same count.

**Fix.** A gateway goes on counting an `attach` that it has counted, whatever its access. That still misses one that is cut off from every gateway. So the volume also records the epoch of its last swap, each request carries the one that its connection was given, and a gateway routes no request from before a swap.

**Test.** `sim` `TestAnAttachThatLostItsAccessStillHasTheVolumeOpen` and `TestNoConnectionReadsAcrossUseAside`, which fail without the fix. The second case was shown only in the simulation.

**Cost.** An `attach` that has lost its access holds these commands up until it is stopped or its credential is revoked. The refusal names it. Forwarded pieces grow by 8 bytes, and a volume has one more field in the log's format 5 and in catalogs.

**What failed.** Counting every caller let a workstation that never had access hold up a deletion.

**What remains.** A gateway can learn a unit's new record from a server. If it loses the managers between answering for `use-aside` and hearing its outcome, it still routes the earlier connections of an `attach` that was cut off meanwhile. So may a gateway that was removed while it reaches no manager: in the simulation its client could not write, but still read. That was [shown and fixed later](../copies/swap-that-a-gateway-missed.md).

# `maintenance on` took four shards of an archive that was being encoded

**Found by** an independent tester (a model), on real processes.

**How it showed.** The command accepted four of a set's nine servers. The archive then became ready, and their reboot gave `EIO`.

**Cause.** The guard passed over the sets that had not been compared, since their snapshot protects them. But maintenance lasts.

**Fix.** For maintenance, such a set counts as if it were whole.

**Test.** `TestMaintenanceLeavesEnoughShardsToASetThatIsBeingEncoded`.

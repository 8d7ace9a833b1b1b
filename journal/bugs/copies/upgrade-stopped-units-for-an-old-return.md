# The upgrade stopped units for a server that had returned long before

Found by an independent tester (a model), by upgrading a cluster with a history. No release had it: the weighing of a returned disk's head is new.

Under 54d7575 a server got `disk-lost` after a power cut, and came back with its disk. That release left the copies marked as awaited, and served on.
After the upgrade they showed their heads, which counted writes that had been under way at the cut, and 2 of 8 units waited for `accept-loss`.

The upgrade now marks each server that is already back, and its heads are not weighed. Its copies stay set aside. A server that is still away is weighed when it returns.
I first meant to edit the units' records, but the upgrade runs inside another command, which may be refused and then closes no epoch.

The test is `TestUpgradeWeighsOnlyADiskThatHasYetToTurnUp`. The log's snapshot gains a field. The cost: if the partner had been put back to an old disk
under the earlier release, the upgrade does not find that out. A server that was declared lost and never started again counts as still away.

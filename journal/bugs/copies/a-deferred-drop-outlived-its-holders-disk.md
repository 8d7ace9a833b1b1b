# A deferred drop outlived its holder's disk

**Found by** an independent tester (a model), on real processes, within an hour of [deferred drops](../../design/deferred-drops.md), which caused it.

**How it showed.** Among 1,200 idle units, a server rebooted for 10 s, and a partner came back on an empty disk meanwhile. All 300 units of the pair gave `EIO`, and `status` advised `accept-loss`, though nothing had been written.

**Cause.** The holder's new process had the log enact its drops. Their deputy had begun no log, and only a copy that had kept running could take over with an empty one. Before, the record had still counted the rebooted copy.

**Fix.** A deputy that has kept running, and has no change, shows that the drop was never used. The copy then takes over on the terms of a current one that has restarted: the other disk must be known lost, and it must reach every floor and receipt. It must also have the head that the holder had as it asked.

**Test.** `TestAnIdleUnitIsServedByItsRestartedCopyOnceItsHoldersDiskIsLost`, and `TestAnOldDiskDoesNotTakeOverFromAHolderWhoseDiskIsLost` for the other side.

**What remains.** With no deputy, or one that has restarted, the unit still waits. (`TestAnIdleUnitWithNoDeputyIsServedByItsRestartedCopyOnceItsHoldersDiskIsLost`)

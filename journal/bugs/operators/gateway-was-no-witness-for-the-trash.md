# A gateway that restarted was no witness for a volume in the trash

**Found by** a developer (a model), by reading, and then shown in simulation.

**How it showed.** The log had not heard of a volume's last write. The volume was deleted, every gateway restarted, and its servers' disks were put back.
After `undelete` it served old data, although an `attach` that knew of the write had been running all along. So it did when an only copy had kept offering its receipt.

**Cause.** A gateway took an attach's receipts only for the volume that had its name, and a server's only for units that it had a route for. A volume in the trash has neither.

**Fix.** A gateway keeps receipts for the trash too. An attach's are sealed, so they need no access list. A server's are given back only to that server, so none can stop another's unit.
While no volume has its name, an attach sends its receipts with every heartbeat. The gateway shows them to the copies when the volume comes back, in case those asked too early.

**Tests.** `TestAnAttachIsAWitnessForAVolumeInTheTrash` and `TestAnOnlyCopyLodgesItsReceiptsForAVolumeInTheTrash` in `sim`. It was not run on real processes.

**Cost.** Up to 1,024 receipts in each heartbeat of an attach whose volume has been deleted. One that has more sends a different choice each time, so a new gateway may learn some of them late.

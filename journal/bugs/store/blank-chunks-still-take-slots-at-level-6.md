# At level 6, some copied blank chunks still took slots

**Found by** the developer (a model) of [the fix for the others](a-resync-of-a-trimmed-clone-never-ended.md#the-slots), as its limit. It has not been run on real processes.

**How it showed.** Before `upgrade finish`, a copy of a trimmed clone took 1 KiB of checksums for each blank MiB, if its disk was already full or its unit had had an accepted loss.

**Cause.** Format 4 has no `SetChunk` without a slot, so that fix stores a trim in its place. It left out these two cases. On a full disk a trim may use the room that is kept from resyncs, and in an incomplete unit a trim makes a slot first.

**Fix.** We had thought that this needed a new record, which level 6 rules out. But both choices are made before anything is stored.
So the trim now has a mark, in RAM only. The store admits it as it does a resync's chunk, and an incomplete unit makes no slot for it.

**Tests.** `replica` `TestACopiedBlankChunkTakesNoSlotOnAFullDiskAtLevel6` and `TestACopiedBlankChunkTakesNoSlotInAnIncompleteUnitAtLevel6` showed it. `store` `TestACopiedTrimLeavesAFullDisksLastRoomToClients` guards the room.

**Cost.** None.

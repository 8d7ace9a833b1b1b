# At level 6, some copied blank chunks still take slots

**Open.** **Found by** the developer (a model) of [the fix for the others](a-resync-of-a-trimmed-clone-never-ended.md#the-slots), as its limit. It has not been run on real processes.

**How it shows.** Before `upgrade finish`, a copy of a trimmed clone takes 1 KiB of checksums for each blank MiB, if its disk is already full or its unit has had an accepted loss. The finish does not free them.

**Cause.** Format 4 has no `SetChunk` without a slot, so that fix stores a trim in its place. It cannot in these two cases. On a full disk a trim may use the room that is kept from resyncs, and in an incomplete unit a trim makes a slot first.

**Why it stays.** No further fix was tried. A new record is ruled out, since the earlier release must be able to replay the journal at level 6. Giving the slots up at the change of format has not been built.

**Tests.** `replica` `TestACopiedBlankChunkTakesNoSlotOnAFullDiskAtLevel6` and `TestACopiedBlankChunkTakesNoSlotInAnIncompleteUnitAtLevel6` are expected to fail.

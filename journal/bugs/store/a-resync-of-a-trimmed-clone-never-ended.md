# At level 6, the resync of a trimmed clone filled a server and never ended

**Found by** an independent tester (a model), in [the fix for empty clones](an-empty-clone-filled-servers.md).

**How it showed.** A server rebooted while an empty 160 GiB clone with a snapshot was trimmed. Its resync took it to its `capacity` of 512 MiB, and five units stayed on one copy.

**Cause.** In format 4 a copied blank chunk takes a slot, so it still counted as 4 KiB. And the fix had made such chunks subject to the capacity.

**Fix.** A chunk that is all zeroed, and has a slot, counts as 320 bytes. A resync's chunks with no data are refused only for want of room on the disk itself.

**Test.** `TestBlankChunksThatAreCopiedInFormat4CountAsWhatTheyTake` fails without the fix.

**Cost.** A resync can pass `capacity` by those bytes. Giving the slots up at the change of format was not built, so each keeps its 1 KiB of checksums.

## The slots

That left over 1 GiB of disk for each empty TiB that was copied at level 6. Format 4 has no `SetChunk` without a slot, and the earlier release must be able to replay the journal.
But it has a trim that leaves a blank chunk at a given version, if the chunk lies over a parent. So a learner now stores such a chunk as that trim (`TestACopiedBlankChunkTakesNoSlotAtLevel6`).
Two trims of half a chunk would do anywhere, and were rejected: a crash between them would leave a half-filled copy showing the parent's data.

A slot is still taken on a disk that is already full, in a unit that has had an accepted loss, and for a blank chunk that only hides a snapshot's data, which bounds their number.

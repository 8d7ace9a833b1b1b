# A deleted snapshot and a stale copy waited for each other

**Found by** an independent tester (a model), on real processes.

**How it showed.** A nearly full server rebooted, and its copies no longer fitted. Deleting every snapshot freed nothing, and the units stayed on one copy.

**Cause.** A merge waited while any copy was stale, and the resync needed room for the deleted layers too.
The wait has a reason. A stale copy may have the last good content of a block. Before a merge its version proves that content right, and afterwards only the primary's checksum does.

**Fix.** A merge no longer waits for a stale copy that may be waiting for it: one that has refused a change for want of room, one whose server has failed or been removed, and one that is down while the primary is full.
Beside such a copy, both chunks are first read from the disks as a scrub does, and repaired from that copy if need be. A chunk stays where it is while a copy may yet supply one of its bad blocks.
The stale copy is then realigned, as after a crash in a merge.

Merging beside every stale copy was rejected: an ordinary reboot would then give up the proof by version for nothing.

**Tests.** `TestADeletedSnapshotMakesRoomForAStaleCopy`, also with rot that only the stale copy can mend, `TestAMergeMovesNoBadBlockThatAnAbsentStaleCopyMayHave` and `TestADeletionFreesAFullServerWhosePartnerIsDown` fail without the fix.
`TestAimedAtAMergeBesideAStaleCopyWithNoRoom` aims crashes and cuts at such merges, with and without rot.

**Cost.** Such a merge reads both chunks, even where it copies nothing. It pauses during each attempt at the resync.
If a moved block's checksum rots before the resync, nothing proves the stale copy's block right any longer.

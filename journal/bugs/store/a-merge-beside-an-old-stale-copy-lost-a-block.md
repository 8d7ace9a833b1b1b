# A merge beside a stale copy of c42e6f0d lost a block

**Found by** an independent tester (a model), who tried [the fix that lets a deletion make room](a-deletion-and-a-stale-copy-waited-for-each-other.md). That fix caused it, and no release had it.

**How it showed.** In a rolling upgrade, a full primary merged a deleted snapshot while its old partner was down. A block that had moved then rotted. The partner returned with its good content, and the resync destroyed that.

**Cause.** Such a merge is safe only because the stale copy seeks a bad block in all its layers. c42e6f0d does not.

**Fix.** It happens only from level 7.

**Test.** `TestAStaleCopyIsMadeRoomForOnlyFromLevel7` checks the rule, and the tester's script the loss.

**Cost.** Until `upgrade finish`, the deletion and the stale copy still wait for each other.

**An attempt at that, which failed.** All the room that a merge frees is the lower blocks that the upper layer hides. So we only trimmed those, and moved nothing, which needs no level.
But a copy that went stale before the snapshot gets those holes before the layer that hides them. Once its resync had run out of room and it was accepted, it read zeros where it had held data.
`TestADeletionBesideACrowdedOutCopyLeavesItNoHoles` showed that in 2 simulations of 2, and stays as a guard. By reading, a copy on c42e6f0d would have gained nothing either, since it is sent the upper layers first.

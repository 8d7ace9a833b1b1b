# A merge beside a stale copy of c42e6f0d lost a block

**Found by** an independent tester (a model), who tried [the fix that lets a deletion make room](a-deletion-and-a-stale-copy-waited-for-each-other.md). That fix caused it, and no release had it.

**How it showed.** In a rolling upgrade, a full primary merged a deleted snapshot while its old partner was down. A block that had moved then rotted. The partner returned with its good content, and the resync destroyed that.

**Cause.** Such a merge is safe only because the stale copy seeks a bad block in all its layers. c42e6f0d does not.

**Fix.** It happens only from level 7.

**Test.** `TestAStaleCopyIsMadeRoomForOnlyFromLevel7` checks the rule, and the tester's script the loss.

**Cost.** Until `upgrade finish`, the deletion and the stale copy still wait for each other.

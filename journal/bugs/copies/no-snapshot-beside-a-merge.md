# No snapshot could be taken while a deleted one was merged

Two independent testers (models) found it on real processes, with no fault and no client.

**How it showed.** After `snapshot delete`, `snapshot create` failed after 8 s and blamed healthy servers. Each try left a dead snapshot, and at 128 all were refused until the merge ended. Backups need a snapshot too.

**Cause.** A unit cuts a snapshot only if it has not moved since the leader asked. Its position was its head, which each merged chunk moves.

**Fix.** The position is the head after the last op that may change a read. Making merges wait for the cut was not built: a merge keeps reads out of its MiB while it waits.

A merge's ops also never counted as agreed on an idle unit, so the secondary's list of them grew with the merge. They now do, once every copy has them. That was not measured again.

**Test.** `TestASnapshotIsTakenAtTheFirstTryWhileAnotherIsMerged`, on eight units, leaves a dead snapshot within three tries without the fix. The testers' script passes with it.

**Cost.** None.

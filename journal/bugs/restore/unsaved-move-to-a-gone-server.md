# A restore served a pair whose unit had moved to a server that is gone

It was suspected by a model, from reading the restore. An independent tester (a model) then showed on real processes that the first fix was not enough.

**How it shows.** A unit moves, and both its earlier servers stop before their catalogs have any of that. The target writes alone, and is lost with the managers.
After `finish-restore --gone`, the two old copies both take themselves for current, and are served without `accept-loss`. The command's own warning is the only one.

**Cause.** Two current copies were taken to show that no other server had the unit.

**First fix.** With a server gone, a pair showed that only if one of the two was not `down` according to the newest catalog. That missed a pair that no other server outlived, and a server that ran on but could save no catalog.

**Fix.** The evidence is now on the old copies before a move can end. The primary first moves the head into the record's epoch, with a write of nothing, and a catalog names the target of a running move.
So each old copy has a catalog that knows how the move ended, or one that names the target, or one that is older than the copy's head. With a server gone, only the first shows that the unit stayed, or the second if the target's copy is found.
Waiting for a catalog to be saved was not tried: it would stop the drain of a server whose disk takes no more files.

**Tests.** `sim` `TestARestoreDoubtsAPairThatWasDownWhileAServerThatIsGoneRan`, `TestARestoreKnowsOfAMoveThatOnlyAServerThatIsGoneOutlived` and `TestARestoreDoubtsAPairWhoseCatalogsLackTheEndOfAMove`.
The tester's two forms pass on real processes, in one run each.

**Cost.** After `--gone`, a unit waits for `accept-loss` if its two servers went down together before the rest, if it was moving to a server of which no copy is found ([an empty one may do](restore-doubted-a-move-that-had-not-begun.md)), or if both its catalogs are older than its last write.
A move costs one more sync on each current copy, and an unwritten unit that moves gets a head. One field in catalog format 3. Speed was not measured.

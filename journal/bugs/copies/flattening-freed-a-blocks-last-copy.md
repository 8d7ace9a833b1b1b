# A flattening freed the parent that had a block's last copy

**Found by** an independent tester (a model), who lost a block this way on archives that replaced the copies, and saw from the code that clones would too.

**How it showed.** One of a clone's servers was away during `volume flatten`, and a copied block rotted on the other. The first returned without that block, and the next `flatten` succeeded. The parent, which still had the block, could then be deleted.

**Cause.** The end of a flattening asked for two current copies, and a copy is current even if it is missing blocks.

**Fix.** From level 9, the command asks the copies what they are missing, and the clone keeps its parent while any is.

**A wrong first fix.** It took the highest of the answers that came. Only the resynced copy knows of the block, and under one schedule it had restarted too lately to answer, so the parent was freed. Now every copy must answer, and none may be stale when they are asked.

**What is left.** Rot that no resync or scrub has met is not looked for. It costs a block only if both copies have it.

**Test.** `TestACloneKeepsTheArchiveThatHasABlocksLastCopy`.

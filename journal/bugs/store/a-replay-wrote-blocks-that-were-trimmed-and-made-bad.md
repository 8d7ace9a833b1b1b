# A replay wrote blocks that had been trimmed and then made bad

**Found by** an independent tester (a model), by reading [the last change to the replay](a-replay-gave-away-the-room-of-live-blocks.md). It was not tried on real processes.

**How it showed.** In a test, blocks were written, trimmed and marked as lost. The store was killed, and did not open on a disk that another program kept full.

**Cause.** The index counts a bad block among its chunk's blocks, though it has no room. So the replay repeated the write, into room that the trim had freed.

**Fix.** A block that the replay trims, and that ends up bad, is not kept. Other bad blocks are left as they were, so that a start frees nothing that the running store did not.

**Test.** `TestAReplayTakesNoRoomForBlocksThatWereTrimmedAndThenMadeBad` fails without the fix.

**Cost.** One more mask in RAM for each slot that a replay changes.

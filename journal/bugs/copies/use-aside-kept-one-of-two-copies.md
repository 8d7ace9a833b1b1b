# `use-aside` destroyed one of the two copies that served, and released their sources

**Found by** an independent tester (a model), by following every path that deletes data, and then on real processes.

**How it showed.** During a comparison only the primary's copy was kept. One bad block on it, or the loss of its disk, made changing back lose writes that two servers had acknowledged. Seen once besides: going there and back deleted the source of a missing block.

**Cause.** Two current copies were taken to be equal, so one would do. The sources stayed in the record, and the other history, which lacked no blocks, released them.

**Fix.** An acceptance sets aside both copies, a move's target and every source. Bad blocks are [fetched from those](bad-block-in-a-set-aside-copy.md).

**Test.** `TestGoingBackKeepsBothCopiesThatServed`, `TestGoingBackAndForthKeepsTheSourceOfMissingBlocks`. `TestTheCopyThatWasPassedOverIsKept` went back to the first copy in the list; it now names the server, and discards them all.

**Cost.** A comparison takes the room of one more copy. In a small cluster the unit is more often on one copy until the discard.

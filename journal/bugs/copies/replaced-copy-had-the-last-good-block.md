# A returning server deleted the last good copy of a block that nobody had missed

**Found by** a developer (a model), in simulation, while mending [a related loss](replaced-copy-had-a-missing-block.md).

**How it showed.** A unit was rebuilt while a server was away, and the same block then rotted on both current copies. The server returned, and deleted its copy, which had the block.

**Cause.** The primary agreed because it served the unit from two copies. That says nothing of blocks that nobody has read.

**Fix.** Before it agrees, the primary scrubs the unit on both disks, and repairs from the replaced copy too. A block of that copy counts if it fits the checksum, or its chunk has the same version.
While I/O errors hide whether it has a needed block, the copy stays. The scrub begins afresh if its server has not asked for a minute.

**Tests.** `TestAReplacedCopyGivesUpABlockThatBothSuccessorsHaveLost` and `TestAReplacedCopyNeverGivesABlockThatWasWrittenWithoutIt` in `sim`. The first replaces a test that expected the copy to stay. It now goes, once the block has been repaired.
On real processes the block gave `EIO` for good before the fix, and read rightly after it, one run each.

**Cost.** Each deleted copy costs one read of the unit on both servers, out of the budget for moves. So a drain or rebalance that this budget limits can take twice as long, and room is freed later. That was not measured.
A rebuild off a dead server pays only when that server returns.

**What was rejected.** Setting the copy aside when a bad block is found needs an operator, and would set it aside again after each `discard-aside`.
Sparing a move that has just ended would miss the chunks that its target already had, since a move does not read those.

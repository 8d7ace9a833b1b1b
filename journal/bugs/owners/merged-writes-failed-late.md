# Writes to one block got their EIO late

**Found by** the check from outside (`p4-errors-come-at-the-deadline`). It came with the [merging of waiting writes](overlapping-writes-after-a-needless-fence.md), and was never released.

**How it showed.** With no route, writes to one block that were sent 2 s apart all failed together, at the last one's deadline.

**Cause.** A write that had to wait took the place of an earlier one at once, and both had the later deadline.

**Fix.** Writes are merged as they are released, and only by a write that has succeeded. With no route none is merged.

**Test.** `TestWritesToOneBlockWithNoRouteEachFailAtTheirOwnDeadline`. The scenario held in 3 runs of 3.

**What is left.** If the route is lost just after a merge, the earlier write's `EIO` is late by the time between the two.

**Cost.** With no route, each waiting write keeps its own data until its deadline. That was not measured.

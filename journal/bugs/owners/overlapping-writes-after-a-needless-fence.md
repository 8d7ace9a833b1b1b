# Overlapping writes got EIO after a needless fence

**Found by** the simulation, and then by an independent tester (a model) on real processes.

**How it showed.** An `attach` stalled for 3 s while another of its identity looked at the volume. All 8 of its writes to one block got `EIO`, though nobody else had written.

**Cause.** A write that a fence refuses may have landed, and the unit has forgotten its number. If another write to its bytes was open beside it, a repeat could [take the block back](../../design/late-writes.md#repeating-a-write-after-a-fence). So it failed.

**Fix.** No two writes of one writer to the same bytes are open together, so every refused write may be repeated. That had been built once and withdrawn, since a hot block cost a sync for each write.
Now a write that must wait takes the place of the last waiting write to its bytes, if that has the same range and connection. Both get its outcome, as if the earlier had landed an instant before.
This deleted the records of closed writes, and of how often a piece was sent.

**Tests.** `TestAFencedAttachRepeatsWritesThatOverlap`, `TestNoWriteIsOpenBesideAnotherToItsBytes`, `TestAHeldWriteIsReplacedOnlyByOneJustLikeIt`. `TestAHotBlockCostsAFewSyncs` passes unchanged.

**Cost.** A write that overlaps an open one waits for it, and the unit's later writes wait behind it. That slows deep random writes to a small range; not measured.
A write that is replaced has the later one's deadline, so that happens [only while there is a route](merged-writes-failed-late.md). On a shared volume a refused write still gets `EIO`, since another client may have written there.

**Not built.** A gateway could tell `attach` that it sent a piece only once. That helps after a stall, but not after a cut, when the link sends it again.

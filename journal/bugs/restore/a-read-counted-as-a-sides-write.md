# After opposite restores, a read counted as a write

**Found by** an independent tester (a model), by reading [the rule that records a side](one-side-is-recorded-for-each-volume.md), and then on real processes.

**How it showed.** Only the lower side wrote a volume, and on the higher a client read one block. `status` offered the higher side, which left every write set aside.
And if the lower side had accepted an empty copy that a client then read, `status` offered that over the other side's whole pair, which gave `EIO`. The recorded side had caused this second case.

**Cause.** A write was told by the highest generation in the copy's table of writers. The first read on a writable connection orders its fence into that table, which raises it too.

**Fix.** The table keeps `Written`, which only a write raises, and the restore goes by that. It takes in the table's horizon at that write, since a writer that a fence spares has an older generation.

**Considered, and not built.** To look for a writer that has used a number: a later reader's fence removes it. The table's count of writes: no record says what it was when the sides parted.

**Test.** `sim` `TestASideThatOnlyReadAVolumeIsNotOfferedOverTheOneThatWroteIt` and `placement` `TestARivalsEmptyCopyThatWasOnlyReadIsNoData` fail without the fix. Both cases failed on real processes before, and pass now.

**Cost.** One number for each written unit in the store's index, in seals and in inventories, under store format 3 and wire format 4. A unit that was last written by an earlier release has none, so a copy that was emptied then counts as no data.

**Left open then,** until a restore [followed one history](../../design/one-history-for-a-restore.md), which ended the sides and this test. If nobody wrote a volume, and the higher side accepted an empty copy, that copy has the highest head and is offered. This is older than the recorded side, and needs no read.
No fix was tried, for lack of time to test one. `placement` `TestASidesEmptyCopyIsNotOfferedOverTheOthersWholeOne` showed it.

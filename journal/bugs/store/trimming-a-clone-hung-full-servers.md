# Trimming or flattening a clone hung full servers for good

**Found by** an independent tester (a model), and for `flatten` by a model that reviewed the design.

**How it showed.** On full servers a client trimmed a 2 TiB clone. Every volume there then gave `EIO` to trims, and after a restart to reads too.

**Cause.** Each trimmed MiB took 80 bytes of index, which nothing admitted. The checkpoint used up the headroom and the ballast, and waited. The journal filled, and the ops that would have freed room waited behind it.
The half-written index kept its room across a restart. A twin needed no growth at all: a large index on a full disk could not be rewritten, so its file grew until the same happened.

**Fix.** See [the design](../../design/room-for-the-index.md).

- The store keeps room for its index, and charges ops with no data.
- The primary refuses a flattening on a full server, and a trim that takes more than it frees once the margin is nearly gone.
- A checkpoint that cannot fit does not begin, and the journal grows instead. A start cuts off what an unfinished one had written. So a store that was hung opens, and recovers after a trim, a deletion or `upgrade finish`.

**Tests.** `TestTrimsOfACloneHangNoFullStore`, `TestAFullStoreKeepsRoomToRewriteItsIndex`, and `TestAStoreThatItsIndexHadHungRecovers`, on a folder that c42e6f0d hung. All three hang on that release. `TestAFullDiskRefusesToFlattenAnEmptyClone` and `TestTrimsUseTheMarginOfAFullDiskAndNoMore` show the refusals.
Both of the testers' scripts pass. Real servers that c42e6f0d had hung, on ext4 and XFS, recovered at level 6, and then ran on that release again.

**What failed.** The first limit in the store compared each trim with the room that was left, and forgot it once it was in the journal. Many small trims still hung the test. The limit now counts the whole index.
The first journal that grew past its turn could use the disk's last byte, which would have left none for a restart.

**Cost.** Such a trim can now get `ENOSPC`. Each trim looks into the index once more before it is queued.
A store that cannot save its index spends 4 KiB of journal on each batch, so it waits again if thousands of trims free nothing.

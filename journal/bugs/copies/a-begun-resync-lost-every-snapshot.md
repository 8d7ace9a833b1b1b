# A resync that had only begun cost a copy every snapshot

An independent tester (a model) found it on real processes.

**How it showed.** Both copies have a locked snapshot, which has a clone. The secondary reboots, and the primary's disk dies during its resync. After `accept-loss` the snapshot and its clone gave `EIO` for good, though the accepted disk had every byte.

**Cause.** A learner forgets its head, so a stale copy looked like one that had begun empty. Nothing said which of its layers were whole.

**Fix.** By [the order of a resync](a-half-filled-copy-showed-a-deleted-snapshot.md), a copy that was whole stays as good as a stale one after every change. So it keeps its terms, which tell it from an empty one, and is accepted as *mixed*:
each block is its own or newer, and `accept-loss` says so. Until the seal, its table has the snapshots that it never had as merging. Their layers count for the volume, and the snapshots give `EIO`.
Such layers are merged at the volume's next deletion, the highest first.

| option | for and against |
| --- | --- |
| The record says up to which snapshot the copy is whole | Asides, catalogs and restores must all carry it, and it leaves [the race](accept-loss-raced-a-resync.md). |
| Give the learner no new layer until the seal | Hides the newer writes that it has already received. |
| A new mark on each layer | The cleanest, but a new store format for what "merging" already says: part of the volume, and of no snapshot. |
| **Mark them as merging** | Travels with the data. A table may now have several such layers, and [must not pass for a deletion](use-aside-deleted-a-locked-snapshot.md). |

Only the last was built.

**Tests.** `TestAResyncThatHasBegunCostsACopyNoneOfItsSnapshots` fails without the fix. `TestAHalfRebuiltCopyNeverShowsDataOlderThanItsOwn` also reads each snapshot that the learner claims, and passed 80 seeds. The tester's script passes.

**Cost.** It holds from level 7, since an earlier primary keeps no such order. A MiB that was first written while the copy was away now reads as it did on that copy, as zeros, where it gave `EIO`.

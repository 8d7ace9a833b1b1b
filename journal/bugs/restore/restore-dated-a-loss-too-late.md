# A restore without a unit's catalogs called a whole snapshot lost

**Found by** an independent tester (a model), on real processes. It was a regression of [an unreleased fix](incomplete-copy-passed-for-whole.md).

**How it showed.** An empty copy was accepted and written, a snapshot taken, and `use-aside` run there and back. After a restore without those servers' catalogs, the snapshot gave `EIO`.

**Cause.** The restore learnt from the copy's mark that it was incomplete, but dated the loss by the last acceptance.

**Fix.** It takes the date from the mark too, also for a copy that is set aside.

**Test.** `TestARestoreDatesALossByTheCopyItself` fails without it.

**Cost.** None.

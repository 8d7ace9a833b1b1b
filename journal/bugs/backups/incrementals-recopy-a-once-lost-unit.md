# Incremental backups copied a once lost unit whole

An independent tester (a model) found this on real processes. Empty copies were accepted for two of four units, and the whole volume was written again. Four backups with no write between them added 16, 8, 8 and 8 MiB. Without the loss they added 16, 0, 0 and 0. No data was wrong. c42e6f0d does the same.

**Cause.** `answerLost` called all of an `Incomplete` unit dirty, and writing the unit again does not clear `Incomplete`.

**Fix.** If the earlier snapshot is from after the loss, the layers between the two have every change, so they give the answer. Against a snapshot from before it, all is still dirty.
Such a unit still reports no hole, since a hole would promise zeros.

The tester suggested calling the lost chunks dirty. But they are as unreadable in one snapshot as in the other.

**Tests.** `TestAUnitRewrittenAfterALossIsDirtyOnlyWhereItChanges` showed it. `TestEveryChangeAfterALossIsDirty` guards the other side: it writes and trims both lost and rewritten blocks, and deletes the snapshots in between. The tester's backups now add 16, 0, 0 and 0 MiB.

**Cost.** None.

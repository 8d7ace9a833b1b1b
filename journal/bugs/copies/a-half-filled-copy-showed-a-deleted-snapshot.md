# An accepted half-filled copy showed a deleted snapshot

An independent tester (a model) found it on real processes, and suspected the rollback below.

**How it showed.** An old copy is rebuilt onto, or a stale one resynced, after a snapshot was deleted. The primary is lost meanwhile, and the operator accepts what is left.
Blocks that the copy had, and that nobody had written since, read as in the deleted snapshot: 200 of 200, with no error.

**Cause.** A learner got the primary's layer table first, and then lost its upper chunks before the lower ones arrived. Either step uncovers the old lower chunk.
The same order had two more faults, which the new tests showed:

- The table said that a rollback was done before its layers were emptied. An accepted copy would have served the discarded writes.
- A chunk that met I/O errors was put off, and the layers below it went first. An empty copy then showed a snapshot's block in place of `EIO`.

**Fix.** Each MiB goes in one order, across its layers: the chunks that the primary has from the top down, and then those that only the learner has from the bottom up. `replica/columns.go` has the argument.
A learner that has missed a merge or a rollback keeps its own table, and gets no writes, until that is done for all that it has. Then it gets the table, and is compared again.
A merge during a move keeps to the same order. If it drops a layer of which the learner still needs chunks, the session begins again.

| option | for and against |
| --- | --- |
| Mark the lower chunks lost first | Gives `EIO` for data that the copy had, just when it is the last. |
| The learner merges its own layers | Sends less, but needs a second way to merge, with no donor for a bad block. |
| Send all removals last | Fails where a layer's number has been reused, as with any schedule. The learner needs room for both forms of the whole unit. |
| **One order for each MiB, under the learner's own table** | Right after every change. Needs room for 32 MiB of the unit in both forms. |

Only the last was built.

**Tests.** These fail without the fix: `TestAnAcceptedHalfRebuiltCopyShowsNoDeletedSnapshot`, `TestACopyThatLeftDuringAMergeNeverShowsTheDeletedSnapshot` (the copy that is behind; the one that is ahead passed),
`TestAHalfResyncedCopyDoesNotPassForRolledBack` and `TestAHalfFilledCopyShowsNoSnapshotInPlaceOfAChunkThatFailsToRead`.
`TestAHalfRebuiltCopyNeverShowsDataOlderThanItsOwn` reads the learner's disk all through a rebuild among random snapshots, deletions and rollbacks. Its first form failed 8 seeds of 12 without the fix. The tester's script passes with it.

**Cost.** Such a learner is compared twice, and the unit's merges wait for its first round. A deletion that ends during a move can cost that move a second and a comparison. Speed was not measured.
Both servers must have the fix, since the last release does not tell its table.

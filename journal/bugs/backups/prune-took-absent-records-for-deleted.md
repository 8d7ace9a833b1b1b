# A prune destroyed data whose records had yet to arrive

**Found by** an independent tester (a model), on real processes. An [earlier fix](interrupted-delete-did-not-go-on.md) brought it in. It was never released, but c42e6f0d does the same if only some records are away.

**How it showed.** A place was being moved, and its data came before its records. `prune --keep 30` freed all of it, and exited 0.

**Cause.** Data with no record was taken for an interrupted deletion. Asking twice, and by name, had made that guess better, but it was still a guess.

**Fix.** A deletion first stores an empty mark, which stays. A sweep frees only what marked backups made.
That is not enough, since a backup that is away may share a marked one's packs. So a deletion first surveys the place. If it finds data that no record leads to and no mark explains, it frees nothing, and names those backups. `delete VOLUME@ID` gives one up.

Marks had been rejected for two reasons. A full disk may take none: the command then goes by what it has deleted itself, and stores them afterwards.
And c42e6f0d stores none: but a deletion that it finished leaves only what others need, so the survey tells it from a backup that is away, and marks it.

**What was rejected.** Refusing only where there are no records at all would have passed the script, and failed as soon as one had arrived. Stopping for every absent backup that has no mark would have stopped every place that c42e6f0d has pruned.

**Tests.** `TestBackupsWhoseRecordsAreAwayKeepTheirData` and `TestABackupThatAddedNothingKeepsItsDataWhileItsRecordsAreAway` failed before. `TestAFullPlaceCanBePruned` and `TestWhatAReleaseWithoutMarksDeletedIsFreed` cover the two objections.

**Cost.** A deletion passes over the place twice; that was not timed. Each deleted backup leaves an empty object for good. What an interrupted deletion by c42e6f0d has left needs a `delete` for each ID.

**What that missed.** A backup with no object that only it needs looked like one that c42e6f0d deleted. If its records were away while its last sharer was deleted, its data went.
Now no backup shares an index, so each leaves an object that only its own records lead to (`TestABackupThatAddedNothingOutlastsItsBaseWhileItsRecordsAreAway`).
One index of its own would not do, since a later backup could share that. It costs one small write for each GiB that has not changed; that was not timed.

No sweep can know of a backup of which nothing at all is in the place. That is also true of one by c42e6f0d that added nothing, while its records and its mark are away.

# An old snapshot's backup passed for the latest

**Found by** an independent tester (a model), on real processes.

**How it showed.** A cluster was backed up on Friday, put back, backed up, and put forward again. Then Monday's snapshot was copied. `restore` gave Monday's data, and `prune --keep 1` deleted the other two.

**Cause.** The put-back's backup had a lower ID than Monday's, so it counted as older, and so did all that preceded it. The [earlier fix](../restore/new-backups-passed-for-the-oldest.md) assumed that a cluster never returns to a backup that is behind it.

**Fix.** A backup with a higher ID is never older by that reasoning. If the volume still has its snapshot, that also shows that the later history was abandoned, so its backups are unordered too.

**What failed.** That alone passed the tester's script, but `prune` still deleted Friday's backup, as older than the abandoned one. Now one history does not push out another while a kept backup is unordered with both.
Two earlier fixes kept the reasoning, to spare whoever deletes each snapshot after its backup. One went by the snapshots' times, and the next also by the cluster's epoch.
A cluster that returned only to a day before Friday, with a clock that had run backwards, passed both. It looks exactly like one that never returned, so the reasoning went, with both guards.

**Tests.** `TestAnOldSnapshotIsNotTheLatestAfterTheClusterReturns` and `TestAnOldSnapshotWithAWrongTimeIsNotTheLatestAfterTheClusterPartlyReturns`.
`TestBackupsOfSnapshotsThatAreDeletedInTurnKeepTheirOrder` demanded the guess in the twin of that history. It now prunes the lost history's backups first.

**Cost.** After a put-back, a copy of an existing snapshot makes `restore` ask, and `prune` keep the lost history's backups. A `create` with no `@SNAPSHOT`, and a `prune`, end that.

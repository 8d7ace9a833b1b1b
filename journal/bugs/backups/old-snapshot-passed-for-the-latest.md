# An old snapshot's backup passed for the latest

**Found by** an independent tester (a model), on real processes.

**How it showed.** A cluster was backed up on Friday, put back, backed up, and put forward again. Then Monday's snapshot was copied. `restore` gave Monday's data, and `prune --keep 1` deleted the other two.

**Cause.** The put-back's backup had a lower ID than Monday's, so it counted as older, and so did all that preceded it. The [earlier fix](../restore/new-backups-passed-for-the-oldest.md) assumed that a cluster never returns to a backup that is behind it.

**Fix.** A backup with a higher ID is not older by that reasoning if the volume still has its snapshot. That snapshot also shows that the later history was abandoned, so its backups are unordered too.
If the snapshot is gone, that backup is still unordered if the cluster's epoch has reached its ID, or if its time is later. Times can thus add a question, but never decide an order.

**What failed.** That alone passed the tester's script, but `prune` still deleted Friday's backup, as older than the abandoned one. Now one history does not push out another while a kept backup is unordered with both.
The first fix relied on the time alone once the snapshot was gone. The reasoning could have been dropped altogether, but whoever deletes each snapshot after its backup would be asked at every restore after one put-back.

**Test.** `TestAnOldSnapshotIsNotTheLatestAfterTheClusterReturns`.

**Cost.** `restore` asks, and `prune` keeps more, until a `create` with no `@SNAPSHOT`. A cluster that returns only to a day before Friday, with wrong times on its snapshots too, looks exactly like one that never returned. As before, the history in use then counts as the later.

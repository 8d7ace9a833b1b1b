# With one rotten catalog, a restore overwrote a copy that was set aside

**Found by** an independent tester (a model), on real processes.

**How it showed.** A server died with the only copy of some writes and of a locked snapshot. `accept-loss` of its partner set that copy aside.
The managers were restored from an earlier backup, and one bit of the partner's catalog had rotted. A resync overwrote the copy, and `status` was clean.

**Cause.** A restore learns of an accepted loss only from the backup and the catalogs. With neither, the higher head won, and the other copy passed for a stale one.

**Fix.** A copy with no catalog puts its terms in the inventory. If it is the newest, any other that has more than its next term inherited is set aside.

The first form did without the terms, and set aside every copy that was behind. The first release's disks have no catalogs, so after a restore of those the cluster never got back to two copies, and `TestWhatTheReleasesStoredOpensWhole` failed.

**Cost.** With no catalog, a stale copy that has an unanswered write is set aside too, until `discard-aside`. So is any stale one, if the terms are too many to be all there. It needs no level.

**Test.** `TestARestoreKeepsACopyThatOnlyALostCatalogKnewToBeAside`, which fails without the fix.

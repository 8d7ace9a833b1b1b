# With one rotten catalog, a restore overwrote a copy that was set aside

**Found by** an independent tester (a model), on real processes.

**How it showed.** A server died with the only copy of some writes and of a locked snapshot. `accept-loss` of its partner set that copy aside.
The managers were restored from an earlier backup, and one bit of the partner's catalog had rotted. A resync overwrote the copy, and `status` was clean.

**Cause.** A restore learns of an accepted loss only from the backup and the catalogs. With neither, the higher head won, and the other copy passed for a stale one.

**Fix.** If the newest copy has no catalog, and was written under a record that another copy never had, that one is set aside. Nothing says what that record did.
To compare the copies' terms would spare the merely stale ones, but would put up to 1,024 terms for each copy into the inventory, for a case that already takes a lost log and a lost catalog.

**Cost.** In that case a copy that is merely stale is set aside too, until `discard-aside`. It needs no level.

**Test.** `TestARestoreKeepsACopyThatOnlyALostCatalogKnewToBeAside`, which fails without the fix.

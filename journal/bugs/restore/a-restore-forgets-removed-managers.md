# A restore forgets the removed managers

**Found by** an independent tester (a model). It is open.

**How it shows.** With no `cluster` line, and as many removed managers in `cluster.toml` as members, commands work until a restore. Then `status` and `finish-restore` fail with "may list the managers of two", and give the remedy: 3 of 3 runs.

**Cause.** [The guard excuses removed managers](../operators/replacing-managers-looked-like-an-outage.md) by the roster's `Former`. A backup holds only the placement, so a restored roster has none.

**Considered, and not built.** Carrying the names in the backup changes a stored format, and there was no time to test that against the last release. Dropping the guard after a restore would let a second cluster answer again.

**Test.** `TestARestoredClusterKnowsItsRemovedManagers`, which is expected to fail.

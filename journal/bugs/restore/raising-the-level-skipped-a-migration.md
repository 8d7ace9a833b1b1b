# Raising the level would have skipped a migration

**Found by** a review (a model) that tried the next level on a copy of the tree. No release had the bug.

**How it showed.** With `cluster.NewestLevel` at 8, a backup of level 6 was restored. A client that had cached an earlier volume of the same name was then allowed to write. Only the migration to level 7 keeps that client out.

**Cause.** `State.Level` meant two things: the level that the state has reached, and the level at which this release writes. The second is never below `OldestLevel`. So the restore took "the level is 7" for "the migration to 7 has run".
Two more faults were of the same kind. The first entry of the restored log would have raised the stored format, while a state that waits for a restore can run no migration. And `lostAt` tested `Level` while an entry was applied, so one of c42e6f0d's recorded logs replayed to another epoch.

**Fix.** `Level` now depends on the log alone, and means that every migration up to it has run. `ServingLevel` and `EntryLevel` have the other meanings. A state that waits for a restore keeps its level. One function, `migrateFrom`, has each level's migration, and both an upgrade and a restore call it.

**Options that lost.**

- To test the stored format in `PlanRestore` is not enough, since the restored log's first entry has raised it by then.
- To store a flag for the pending migration needs a new field. A manager of the last release would ignore it, and could lead the restore.

**A related trap.** A new cluster gets its default copy rates from the migration to format 6, since an empty log must replay as format 5's did. That migration stays, and `TestANewClusterHasTheDefaultSettings` now fails if it goes.

**Tests.** With only the constant raised, `TestARestoreRunsTheMigrationsThatItsBackupLacks`, `TestNoEntryRaisesAStateThatWaitsForARestore` and `TestReleasedLogsReplayUnchanged` fail.

# A plain `create` deleted the snapshot of a `--full` that began with it

**Found by** an independent tester (a model), on real processes.

**How it showed.** Both started in one moment, as from cron. The plain one finished first, and the full one failed.

**Cause.** Neither saw the other's begun record at its start. A finished backup superseded every earlier snapshot, though an incremental cannot stand in for a full backup.

**Fix.** An incremental spares the snapshot of an unfinished backup with no base. It cannot spare one whose begun record is still to come, so an overtaken `--full` also begins again, or takes a later full backup once it has verified that.

**Tests.** `TestAnIncrementalSparesTheSnapshotOfAFullBackupThatBeganWithIt` and `TestAFullBackupSucceedsWheneverAnotherOvertakesIt`. Both failed before.

**Cost.** The spared snapshot stays until the next backup.

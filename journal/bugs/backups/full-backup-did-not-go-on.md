# `create --full` copied twice, or failed though its backup was whole

**Found by** an independent tester (a model), on real processes.

**How it showed.** Run again after an interruption, it finished the full backup and made a second. Overtaken by a plain `create`, it failed, and offered to delete its whole backup.

**Cause.** It passed `--full` on to the backup that catches up. And it looked for its own backup only among those whose snapshots still exist.

**Fix.** The backup that catches up may share with one that this run has just finished without a base, and with no other. A run's own backup counts whether or not its snapshot stays.

**Tests.** `TestAnInterruptedFullBackupCopiesOnce` and `TestAFullBackupThatAPlainOneFinishesSucceeds`. The second's first form passed without the fix: it was overtaken so late that it never needed its snapshot again.

**Cost.** None.

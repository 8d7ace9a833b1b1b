# An unfinished backup made `restore` take an older one

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two volumes had had one name. The first got it back, and its `create` failed. `restore` then gave the first's old backup.

**Cause.** Volumes were ordered by their last backup in any state.

**Fix.** They are ordered by their last whole one. The first volume could also pass the second by copying an old snapshot, so then `restore` asks.

**Test.** `TestAVolumeThatGetsItsNameBackPassesNoLaterBackup`.

**Cost.** That question.

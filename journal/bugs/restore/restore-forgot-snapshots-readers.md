# A restore forgot snapshots' readers

**Found by** an independent tester (a model), on real processes.

**How it showed.** `qemu-img convert` began after the managers' backup. The snapshot was taken again under its name, and the managers were restored. The copy went on, and exited 0 with parts of both.

**Cause.** Only the log lists such readers.

**Fix.** A restore notes what each snapshot's name stood for, in the backup and in the catalogs. Any other snapshot of that name is refused until the reader or its certificate is readmitted, or the volume is released with `--no-bar`.

**Test.** `TestAReaderThatARestoreForgotIsGivenNoOtherSnapshot` fails without it.

**Cost.** From level 7, a job that reuses a snapshot's name needs one of those commands after a restore.

**What remains.** A name that was first used after the backup, and deleted before the restore, is on no disk (`TestAReaderOfASnapshotThatARestoreNeverKnewIsGivenNoOther`, expected to fail). To cover it, every later snapshot would have to be refused.

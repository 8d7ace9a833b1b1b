# A restore forgot snapshots' readers

**Found by** an independent tester (a model), on real processes.

**How it showed.** `qemu-img convert` began after the managers' backup. The snapshot was taken again under its name, and the managers were restored. The copy went on, and exited 0 with parts of both.

**Cause.** Only the log lists such readers.

**Fix.** A restore notes what each snapshot's name stood for, in the backup and in the catalogs. Any other snapshot of that name is refused until the reader or its certificate is readmitted, or the volume is released with `--no-bar`.

**Test.** `TestAReaderThatARestoreForgotIsGivenNoOtherSnapshot` fails without it.

**Cost.** From level 7, a job that reuses a snapshot's name needs one of those commands after a restore.

**That was not all.** A snapshot that came and went between the backup and the restore was on no disk, and we thought that only refusing every later one could cover it.
Another tester (a model) got the same mixed copy by renaming the volume, and giving its name to another.

But the log knows when a name outlives a snapshot that has a reader. It now tells the catalogs those names, with the deletion or the rename (`placement/restore_readers.go`).
Keeping every deleted name was dropped, since backups would fill that list. Past 64 under one volume's name they are summed up, and a restore then doubts all its snapshots but a schedule's.
`TestAReaderOfASnapshotThatARestoreNeverKnewIsGivenNoOther` has nine such histories. Each change of a volume or its snapshots costs one pass over the listed readers.

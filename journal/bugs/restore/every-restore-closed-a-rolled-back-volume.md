# Every later restore closed a partly rolled-back volume again

**Found by** an independent tester (a model), on real processes.

**How it showed.** A restore closed a volume that was only partly rolled back. The operator kept it, gave it access lists, and worked on.
The next restore wiped those lists, and advised the rollback again, which would have destroyed that work. The same happened to a rolled-back volume that had come back by `volume recover`.

**Cause.** A restore closes a volume whose copies know of a later rollback than its description. Closing it changes neither, so that stayed true.

**Fix.** A rollback does not count if a copy has had it since before an earlier restore, and has heard of that restore. Only a disk that the restore saw can have.
A field in the description was suggested. The volume's list of restores already says enough, so this needs no level.

**Cost.** None.

**Test.** `TestOnlyOneRestoreClosesAVolumeForARollback`, which fails without the fix, and checks that a later rollback still closes the volume.

# A second restore revived a deleted snapshot, and missed a schedule

**Found by** two independent testers (models), on real processes.

**How it showed.** In both, a restore gave up a server, and a second one had it back.

- A snapshot whose lock had ended, and which had been deleted, was listed again with its lock. That kept the volume from deletion.
- A schedule that only that server knew of was not taken, and nothing said so.

**Cause.** Nothing dated these things. So the second restore took every snapshot and lock from the returned catalog, and no schedule.

**Fix.** From level 7 a snapshot has the epoch in which it became ready or was last locked, and a volume that of its last schedule (`snapshots/missed.go`). Only what is later than the first restore knew is taken.
A snapshot with no date goes by its ID, and its lock is kept, since nothing may shorten one. If two schedules with no date differ, the restore says so.

To take the schedule whenever the volume has none was suggested. That would restart one that an operator had ended, which would then delete the snapshots that it had left.

**Cost.** Up to 15 bytes for each snapshot's record.

**Tests.** `TestASecondRestoreRevivesNoSnapshotOrLockThatTheFirstSaw` and `TestASecondRestoreTakesAMissedScheduleUnlessThereIsALaterOne`. Both fail without the fix.

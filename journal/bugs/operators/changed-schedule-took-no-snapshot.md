# A changed schedule left a volume with no snapshot

**Found by** an independent tester (a model), on real processes.

**How it showed.** After `--weekly 4` replaced `--hourly 24`, the hourly snapshots went at once, and no weekly one came until Monday.

**Cause.** A schedule has one time of its last snapshot, and every period was compared with that, whether or not the snapshot served it. And a period that keeps none needed no successor before it deleted.

**Fix.** Until a changed schedule has taken a snapshot, it also asks for each period that has none yet. The leader decides that, so it needs no level.
From level 7 a schedule deletes nothing until it has a snapshot to keep. Below it the gap lasts until the new snapshot can be taken.

**Test.** The transcript `snapshots/testdata/changed_schedules`.

**Cost.** None.

**Not chosen.** Clearing the last time would take a snapshot for every period at each change, and push older ones out. A time for each period changes a stored format.

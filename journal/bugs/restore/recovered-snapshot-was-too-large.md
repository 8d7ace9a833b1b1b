# A recovered snapshot counted later units as lost

**Found by** reading. An independent tester (a model) then showed its effect on a clone, on real processes.

**How it showed.** A snapshot that no catalog described got its volume's present size. The units that came after it gave `EIO`, also through a clone that was recovered with it as its parent.

**Cause.** No copy stores a snapshot's size, and a unit without its layer may as well have lost that.

**Fix.** We had thought that this needed a new store format. But a cut is a write, and a copy that has lost nothing has its unit's first term. If that is later than the snapshot, the unit had no part in it.
Once every unit has answered, the snapshot ends where the last run of such units begins (`snapshots/prune.go`).

**Tests.** `TestARecoveredSnapshotCountsNoLaterUnitAsLost` fails without the fix. `TestARecoveredSnapshotStillCountsALastUnitThatWasLost` guards against hiding a loss.

**Cost.** It holds from level 7. The size is right only to a whole unit, and the rest reads as zeros.

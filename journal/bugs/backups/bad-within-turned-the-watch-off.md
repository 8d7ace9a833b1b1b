# A bad `WITHIN` turned the watch off

**Found by** an independent tester (a model), who ran the packaged unit's commands.

**How it showed.** With `WITHIN=36` the unit succeeded, and no backup was ever overdue.

**Cause.** The unit ignored a failure of `backup expect`, so that the backup would be made all the same.

**Fix.** `create --within` sets the watch. If it cannot, it still makes the backup, and then fails and tells the cluster, which raises the alert for a failed backup. Only failing the unit would not do, since no alert watches units.

**Test.** `TestABadWithinRaisesTheAlarmAndCostsNoBackup`.

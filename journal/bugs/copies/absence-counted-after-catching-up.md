# An absence was counted after the server had caught up

**Found by** an independent tester (a model), on real processes.

**How it showed.** With `rebuild-after=30s` a server was rebuilt 8 s into a new absence.

**Cause.** A copy that was dropped just before the server was marked down was taken for one that had never caught up.

**Fix.** The total ends when the server is back and has no stale copy.

**Test.** `TestAnAbsenceEndsWhenTheLastCopyHasCaughtUp`.

**Cost.** A look through the degraded units for each returning server and batch of rejoins. Not measured.

# A dead rack with an empty server was rebuilt without approval

**Found by** an independent tester (a model), by reading the planner.

**How it showed.** In the planner's model, a rack of one full and one new server died, and its units moved unasked.

**Cause.** Every failing server with no copies was taken for one that had died long ago and been rebuilt.

**Fix.** It counts towards its rack unless it went at least `rebuild-after` before its neighbour.

**Test.** `TestADeadRackWithOneEmptyServerWaitsForApproval`. It was not shown on real processes.

**Cost.** None known.

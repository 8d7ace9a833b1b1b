# A restart before a relief lost the next log's beginning

**Found by** an independent tester (a model), with real processes.

**How it showed.** A primary died with a write that only its deputy had. The other copy took the log, was restarted before it could take over, took over, and died too. The first could then not take the second log, and `accept-loss` lost the writes in it.

**Cause.** A new log begins with its primary's tail, and the restart had emptied that. So the log began above the old primary's disk.

**Fix.** Before a restarted copy shuts its primary out, it asks the log again for the changes that were not agreed at its end. `replica/recall.go` has that, and shares it with the meeting. It costs one or two calls, and only if the copy's tail is too short.

**Test:** `TestACopyThatRestartsBeforeItsReliefBeginsItsLogAtTheOldPrimarysHead`.

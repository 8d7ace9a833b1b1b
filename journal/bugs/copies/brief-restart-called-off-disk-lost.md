# One brief restart called off `disk-lost`

**Found by** an independent tester (a model), on real processes.

**How it showed.** A server whose disk had been declared lost started for half a second, and died again. Most of its units stayed on one copy for five more minutes.

**Cause.** Any start ends the declaration, so the server was merely down again, with a fresh wait.

**Fix.** A server that is down gets no such wait while one of its stale copies is as the declaration left it. The log has that already, so it outlasts a leader and needs no level.

That alone failed 3 runs of 20: by reading, the wait came back for the last units once no untouched one was left. So it also stays off while the leader has a rebuild of that server under way.

**Test.** `TestABriefRestartStopsNoRebuildOfALostDisk` fails without it.

**Cost.** Copies that it had caught up in that moment move too. The brakes apply, as for any server that is down.

# Short terms put a stalled copy's rebuild off

**Found by** the developer (a model) of the [first fix](rebuild-never-started.md), as its limit.

**How it showed.** With a new leader every 8, 12 or 18 s, a copy that made no progress was never rebuilt.

**Cause.** A leader watched for 10 s before it took up the logged wait, and for 10 s more before it added to that or acted on it.

**Fix.** It takes the wait up at once, and keeps it apart from its own. Progress in its first 10 s, which may be only a copy's ups and downs, ends its own wait and not the inherited one.
It acts, or adds to the log, after 5 s without progress.
At first a new leader never lowered the logged wait, so an old one that no copy inherited kept the next from adding up (`TestAnOldStallInTheLogDoesNotPutOffTheNext`).

**Tests.** `policy` `TestAStalledCopyIsRebuiltThoughNoLeaderLastsLong`, on the model of a cluster only.

**Cost.** A few more log entries early in a term. Under nothing but terms of less than 10 s, a copy's pauses of 5 s add up, and it may be rebuilt though it advances.

**An attempt that was not kept.** A new leader acted, or added to the log, after 2 s without progress in place of 5 s. Terms of 4 s then led to a rebuild, and the package's other tests passed. Terms of 2 s still did not, so the limit only moved.
And progress takes two reports to show, which is those 2 s: a new leader could take a copy that advances for a stalled one, and start its copying afresh elsewhere.

## Terms of a few seconds

Leaders that last 4 s see too little to tell a stall from progress. A down server's wait never grew either, since a leader first moved the log's clock on after 10 s.

**Fix.** From level 7 the sender times each copy that it should be filling, and reports up to 64 for each partner that have stalled for 10 s. A leader goes by that once its settling window has passed, so that the brakes have everybody's reports.
The leader's own measure stays: level 6 needs it, and so does a sender that keeps restarting.
While a server is down, a leader moves the clock on after 1 s, and less often as its term lasts.

**Tests.** `TestAStalledCopyIsRebuiltThoughLeadersLastOnlySeconds`, for both cases on the model, whose servers now use the real timer. `TestAStalledCopyIsRebuiltThoughTheLeaderKeepsRestarting` is a simulation. It was not run on real processes.

**Cost.** About ten more empty entries in a term that begins while a server is down. A sender knows nothing of maintenance, so a copy that has stalled throughout it is rebuilt as soon as it ends.
A leader that does not last its settling window starts no such rebuild, by design.

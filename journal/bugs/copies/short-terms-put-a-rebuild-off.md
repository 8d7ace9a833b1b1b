# Short terms put a stalled copy's rebuild off

**Partly open.** **Found by** the developer (a model) of the [first fix](rebuild-never-started.md), as its limit.

**How it showed.** With a new leader every 8, 12 or 18 s, a copy that made no progress was never rebuilt.

**Cause.** A leader watched for 10 s before it took up the logged wait, and for 10 s more before it added to that or acted on it.

**Fix.** It takes the wait up at once, and keeps it apart from its own. Progress in its first 10 s, which may be only a copy's ups and downs, ends its own wait and not the inherited one.
It acts, or adds to the log, after 5 s without progress.
At first a new leader never lowered the logged wait, so an old one that no copy inherited kept the next from adding up (`TestAnOldStallInTheLogDoesNotPutOffTheNext`).

**What stays open.** Leaders that never last that long, plus the time for their first reports, see too little to tell a stall from progress. The sender could measure it instead; that was not tried.

**Tests.** `policy` `TestAStalledCopyIsRebuiltThoughNoLeaderLastsLong`, and `TestAStalledCopyIsRebuiltThoughLeadersLastOnlySeconds`, expected to fail. Both run on the model of a cluster only.

**Cost.** A few more log entries early in a term. Under nothing but terms of less than 10 s, a copy's pauses of 5 s add up, and it may be rebuilt though it advances.

**An attempt that was not kept.** A new leader acted, or added to the log, after 2 s without progress in place of 5 s. Terms of 4 s then led to a rebuild, and the package's other tests passed. Terms of 2 s still did not, so the limit only moved.
And progress takes two reports to show, which is those 2 s: a new leader could take a copy that advances for a stalled one, and start its copying afresh elsewhere.

# Replacing managers looked like an outage

**Found by** an independent tester (a model).

**How it showed.** With no `cluster` line, adding a second manager to one failed, and so did removing the last of three that were replaced. `status` then said that no leader was in reach.

**Cause.** A regression of [the guard against a second cluster](second-cluster-answered-operators.md), which counted every listed manager that is no member as another cluster's.
The leader refused, a waiting or removed manager gave a stale answer, and the client showed that.

**Fix.** Removed managers do not count: the roster already keeps the last 64. A manager with no cluster says so in a header, the client passes that on with its next attempt, and it does not count either.
If the members still refuse, the client shows that ahead of a waiting manager's answer.

**Rejected.** Excusing only the manager that `managers add` names leaves `status` wrong before that command. Showing every refusal ahead of every stale answer lets a second cluster hide the real one's state when that has no leader.

**Cost.** While waiting managers are as many as the members, a command needs one more attempt, 0.1 s later. It also [let a second cluster answer](empty-managers-let-a-second-cluster-answer.md), which was fixed later.

**Tests.** `TestTheOnlyManagerIsReplacedThoughTheFileListsBoth` and `TestAManagerThatWaitsToBeAddedHidesNoRefusal`.

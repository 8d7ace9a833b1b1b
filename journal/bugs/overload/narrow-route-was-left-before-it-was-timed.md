# A narrow route was left before its queue was timed

**Found by** `TestANarrowRouteIsKeptThoughTheDirectLinkIsDead`, which failed 3 runs of 160 on code that had not changed there.

**How it showed.** One of three callers changed route 24 to 34 times a minute, for as long as the test ran. Its calls took up to 9 s.

**Cause.** The only clean path gets its patience once [one of its own round trips has taken 250 ms](narrow-route-with-a-dead-direct-link.md). In a trace, that caller always took the path while it was idle, with an echo of 2 ms.
At the next burst it left for a lossy path after 0.3 to 1.1 s, before any pong could time the queue. It did so 19 times running.

**Fix.** A path also counts as narrow once it has failed six times in one run of faults, the last under large calls, and the last two surveys have both found it sound (`soundRoute.leave`).

**Test.** The one above, which then passed 561 runs of 561, with at most 6 changes. `TestASoundPathThatKeepsFailingLargeCallsCountsAsNarrow` has the rule.

**Cost.** If a path really is cut and healed that often under large calls, they wait up to 8 s at its next cut.

**What failed.** We tried to make the story certain by pausing the relay at each burst. That passed 40 runs of 40 without the fix, and was dropped.

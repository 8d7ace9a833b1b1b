# A replay landed on an older disk than the one that had shown its head

**Found by** seed 317 of the replica's `TestSeeds` with three copies, once catch-ups had changed its schedule. The fault was older than those.

**How it showed.** Two current copies had equal heads and different data, so a failover would have lost acknowledged writes.

**Cause.** A secondary answered an `Open` with its head, crashed, and restarted on an old disk. Calls arrive at least once, so the new process took the same `Open`. It was lower, and the primary had a tail, so it followed the session. The primary then got the *first* answer, and replayed from that head. Nothing on the follower checked that a change came next. If the first answer had an equal head, ordinary writes jumped the gap in the same way. Only units of three copies open such sessions.

**Options.**

| option | verdict |
| --- | --- |
| The primary notices the restart | It does, but only once the log's word has reached it. |
| `Open` names the follower's process | A primary that is cut off from the log could then open no session with a restarted partner. |
| Each change must have the next number | Chosen, and works at level 7. It misses an old disk with the same number in another epoch. |
| A replay names the process that answered, and a lower copy takes nothing before a replay | Chosen too, from level 8. |

**Tests.** `TestAReplayLandsOnlyOnTheHeadThatWasShown` failed in both its cases without `receiver.continues`.

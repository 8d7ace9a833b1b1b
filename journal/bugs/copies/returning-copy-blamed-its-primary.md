# A copy that returned from a cut tried to relieve a sound primary

## The problem

`TestACatchUpFollowsARollback` cuts a secondary off for 40 ms, and expects its return to cost only a replay. In a loop it failed in 16 of 100 runs, with 347 to 25,506 bytes more.
Those were pages of the deputy's log. The copy heard of its drop through a manager, while its link to the primary was still looking for a detour.
Its unit had been written lately, and such a copy began a relief on its own finding of silence. In some runs it had the deputy shut the primary out, and asked the managers, who refused.
No answer was wrong. But a relief that fails costs the copy its session, and the primary an entry of the log.

## The options

| | runs that failed |
| --- | --- |
| As it was | 16 of 100 |
| Only a hint for that very unit starts a relief | 0 of 100 |
| **A hint of a silent primary, for any of the server's units, is enough** | 0 of 100 |

The second gives up what the rule was for: when a primary pauses during its secondary's hiccup, all their busy units should ask together, and not each at its next write.
So would a rule that the primary must have answered since the drop, which we did not build. A gateway's early doubt is no use here, since it doubts a primary that merely waits for its secondary.
The third keeps that gain, and the cut that dropped the copy brings no such hint. We did not time it on real processes.

# Two of a deputy's rules took a queue for a fault

## A resync that did not end

`TestResyncEndsThoughWritersOutrunTheLink` failed in 40 runs of 40. A new rule kept a copy out for 24 times its last answer's delay while a deputy stood in, so that a slow server could find itself out.
But writers that outrun a link keep 4 MiB queued on it, and that made each answer 250 ms late. They wait for that copy whether it counts or not.
An answer's delay now counts for that rule only while the backlog is under 2 MiB. The test passed 40 of 40, and the one that the rule was made for 32 of 32.

## A unit on one disk, though every port was as narrow

`TestEvenlySlowServersBlameNobody` failed in 8 runs of 48 with ports of 1 MiB/s. Pings waited 60 ms behind data, and a pair asked for a quick drop every 4 ms, until one of the leader's races was lost by chance.
The dropped copy then tried to relieve the primary at each ping that it missed. That ended its session, perhaps just as it was counted again, or shut the deputy. Either could leave one disk.

| tried | failures |
| --- | --- |
| No quick drop or relief of a server with more than two false alarms a second | 2 of 60. They came less often than that. |
| Neither, for a silence that repeated delays of 25 ms or more explain | 1 of 160. Nine runs in ten still had a drop. |
| **The same for a relief alone** | 0 of 120 |

A primary that has twice been so late is therefore relieved only once it has been silent three times as long.
**The first drop is not cured.** The test counts approvals to write alone, and a drop with a deputy is not one.

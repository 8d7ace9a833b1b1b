# A fleet that kept its managers late

**The problem.** [At full size](where-the-time-goes.md), 24cb1c81 was slow at a quarter of the load. One load machine's median request swung between 10 and 340 ms from second to second, while the servers' machines were mostly idle.
The leader's tunnel was 0.95 busy, and a bare round trip from its machine took 55 ms, where others took 2.5. Servers made 8,100 rounds a second, and should make none.

[The patience for rounds](rounds-among-jitter.md) learns only from delays that a round of under 20 ms has followed, so that steadily slow managers are not waited for. In a fleet that is a trap.

1. A burst, such as the start of the load or a rack's loss, makes the gateways find the managers late.
2. They leave their rounds to 400 servers. Those find the managers late too, and then also post receipts, ask for quorums, and probe.
3. Each manager now gets 27,000 frames a second, which is all that its port can take. No round is under 20 ms, so no patience grows, and nobody finds the managers prompt again.

The fleet got out of it for some seconds at a time, and each rack's fault put it back. Sixty servers had never filled a manager's port, so the earlier fix had seemed whole.

## The rule

A node waits at least 0.2 ms for each node in the cluster, up to the same 100 ms. The queue that the fleet itself can make then never counts as lateness. Nothing changes for up to 50 nodes.

Both builds ran once on the same 383 machines, one after the other, and differ only in this. The median machine lost 0.05 to 0.11 cores to its host in the first run, and 0.05 to 0.06 in the second.

| | before | after |
| --- | --- | --- |
| Servers' rounds a second, at a quarter of the load | 8,125 | 18 |
| Times a second that a server went on without the managers | 157 | 0 |
| Frames a second at the leader; its tunnel's share of a core | 27,400; 0.95 | 16,900; 0.65 |
| A bare round trip from the leader, ms | 55 | 11 |
| The median request, and the slowest 1%, ms | 13, 348 | 7.9, 72 |
| The median volume on an isolated rack; on a killed one, s | 3.9; 12.7 | 1.5; 0.6 |
| The median request in a rack's isolation and a killed rack's return, at the full load, ms | 195; 440 | 45; 54 |
| The same with no fault, long after a rack's | 36 to 43 | 36 |
| `EIO` in the whole run | 35 | 0 |

The errors came half a minute after a killed rack whose servers then took over ten seconds to join. We did not trace them.

**The price.** If most managers stop, a request in a fleet of 500 waits up to 100 ms at its gateway and 100 at its server, once, in place of 10 and 20.
Managers that are steadily up to 100 ms away add that to such a fleet's writes. Neither was timed. In return the guard against old disks stays on, where it was off for part of every second.

## Other options

The second build read both figures from a file while it ran, so we could try these on the running fleet.

| option | result |
| --- | --- |
| Space a gateway's rounds by 12 ms, in place of 2.4 | At a quarter of the load the rounds fell from 14,800 a second to 9,800, and the leader's round trip from 10 ms to 5.8. But the median request rose from 7.4 ms to 7.9. At the full load nothing changed. Not kept. |
| No rule, once the fleet is calm | In 8 s at a quarter of the load, servers' rounds rose from 0 to 505 a second, but the trap did not close. It needs a burst. |
| Have gateways never leave rounds to servers | Not tried. A gateway that is cut off from the managers needs that. |

## Wrong guesses

- We expected quick drops to fill the log, since [two bad machines of 15](a-kill-among-machines.md#2-steps-of-load) had made 53 entries a second. At full size there were about 15, probably because a leader whose pings take 10 ms grants few.
- We had taken the first full-size run's 13,200 rounds by servers for one bug, b704bac5's, and thought it mended. Its fix ran only among 30 servers.

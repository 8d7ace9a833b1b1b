# A rack is given up as one

**The problem.** Each server of a lost rack had its own round of probers and its own recall. The leader's patience, which one machine's
hiccup had earned, applied to all of them. So a dropout of 150 ms anywhere made the next rack's loss cost 280 ms in place of 60.
A paused rack always cost that, since each process got the wait of one that is only late.

**The rule** (`manager/lost_rack.go`). Hiccups strike machines singly, so they say nothing of three or more that are silent together.

1. At an accusation the leader pings two other machines of that rack. The first suspect has its own round at once, and the others wait.
2. If neither answers within a tick, one gateway and one partner probe each server, and the leader probes them all.
3. One recall asks when any of them last answered anybody.
4. Most probers must have missed theirs for 20 ms, and the rack must have been unheard for 50. All its verdicts then go into one entry.

Any answer, by any route, ends the matter, and so does any sign of a queue. Each suspect then has its own round. A rack has its own memory of dropouts.
It needs no new message and no level.

## What it gains alone

Simulated: 24 servers in 4 racks and 4 gateways, with no deputies. Each cell has the longest stall of five stories, in ms. The first column is the same build with the rule switched off.

| fault, requests a second | server by server | as one |
| --- | --- | --- |
| Isolated, 100 | 46, 47, 51, 58, 63 | 25, 31, 55, 56, 70 |
| Isolated, 1,500 | 56, 57, 60, 61, 63 | 56, 56, 56, 58, 67 |
| The same, 3 s after another machine's dropout of 150 ms | 255, 256, 278, 290, 292 | **56, 56, 57, 59, 62** |
| Paused, 1,500 | 281, 283, 285, 287, 289 | **56, 56, 56, 57, 67** |
| Killed, 1,500 | 23, 23, 25, 29, 31 | 23, 24, 25, 30, 32 |
| One server isolated, 1,500 | 37, 51, 62, 65, 67 | 38, 43, 51, 62, 62 |
| Rounds of probers for the rack of six | 6 | 2 |

The classifier is untouched. A rack that is cut from the gateways, from the gateways and managers, from the servers and managers, or from all but one gateway, gets no verdict (`sim/links/lost_rack_test.go`).

**At full size the first version was slower with no hiccup.** [In that run](a-racks-return.md#at-full-size) an isolated rack cost 103 to 110 ms, against 80 and 81 before. A paused one cost 58 to 103, and a killed one 80 to 124.
Its recall went to the rack's partners too, who are 340 of 380 servers, where one server's goes to 40. It now asks the gateways and the accuser alone.

**A lab with a hiccup.** 24 servers in 4 racks and 6 gateways served 1,500 requests a second. One machine dropped out for 150 ms, and 2 s after the calm another rack was isolated, three times. The limit was a median of 270 ms.

| cores | build | longest stalls, ms |
| --- | --- | --- |
| 32, quiet | b3d101b7 | **34, 38, 43** |
| 8, with 22 s stolen from all 32 | b3d101b7 | 264, 66, 220 |
| 4 of a busy machine | 0c14932f, before this rule | 832, 898, 778 |
| | With this rule, and no deputies | 159, 160, 205; in a like lab 448 |
| | With this rule and deputies | **740, 435, 424**; and up to 2,016 while other work took those cores |

On four cores the loss fills them, and a third of the frames in its first 300 ms are probes for detours to the dead servers.

## What was tried, or left out

| idea | outcome |
| --- | --- |
| Two thirds of the gateways must each have missed the rack for 50 ms, as in the prototype | An idle gateway begins to count only when it is asked, so at light load it took 146 and 163 ms where the old rule took 93 and 124. Here the 50 ms are looked up, and only 20 are waited for. |
| Recall after the probers have answered | The rack's round then took 52 and 82 ms in a lab, beside 34 and 35 for the first suspect's own. The two now overlap. |
| Let the first suspect's round go on beside the rack's | It made a second recall at the same moment. In a paused rack it also went on for 250 ms. It now waits for the rack's outcome. |
| A notice that tells gateways and partners to stop searching | Not built. A request that comes after the verdict waits 40 ms for its own evidence, which is less than the first one waited. Under heavy load the searches have all begun before any notice could arrive. |
| One rule for a killed rack too | A small one is quicker server by server, on refused connections. So the leader leaves it to that, and `mostConnections` stays. |
| Question a rack whenever two machines miss a tick | In a starved fleet they always do, and the probers starved it further. It now waits while suspects are only late. |

**One server is no quicker.** Its 60 ms are the 50 for which nobody may have heard it, and a commit. What busy gateways know is already in that recall, and it could spare the probers' 20 ms only where those end after the 50.
The 50 ms are there for a full port, whose packets come 31 ms apart, so they were left. [A deputy](the-deputy.md) takes the verdict off a write's path instead.

**The price.** A whole rack that pauses for 60 ms is given up, where each of its processes would have had 250. The second time it has earned patience. A rack of one or two machines is judged as before.

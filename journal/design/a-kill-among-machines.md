# A kill among machines

[On 27 machines](deputies-on-many-machines.md#after-the-fixes) a killed server stalled requests for 76 to 104 ms, against 54 to 71 for ca46262b, and a killed rack's return was worse too.
Loopback has no round trips to count, and our one machine's cores are shared. So there were two questions for 27 machines of the same shape.

1. Which steps does a write take after its server is killed, and how long does each last?
2. Can the load go from a quarter of the fleet's rate for each gateway to beyond all of it on the same connections, and does it hold? That rehearses [the run at full size](where-the-time-goes.md).

**A deputy costs a killed server's writes two more round trips and syncs. The earlier return's longest waits were mostly not the return's. The load holds at 125%, but two bad machines fill the log with drops.**
[The final code](#the-final-code) does no better than ca46262b on a kill, a pause or a return, when the hosts are busy.

## 1. A kill

23a36a8c had extra lines in its log, for five kills among 15 servers at 1,200 IOPS. The hosts were busy: they took up to 2.3 of a machine's 4 cores. A bare round trip took 2.6 ms, and a sync 0.8.

| step | ms | in ca46262b too? |
| --- | --- | --- |
| From the kill to the first partner's request | 23 to 53; the median partner's came at 54 to 65 | Yes |
| That request, with the leader's questions and the commit | 28; one in ten 39 | Yes |
| The new primary opens the deputy's log: a round trip and a sync | 8; one in ten 27 | No |
| Only then the write goes to the deputy: the same again | Not timed alone | No |
| A request that is sent again, from then to its answer | 28 for a write, and 19 for a read | |

The earlier turns' logs agree. The first entry came 41 to 60 ms after the kill, and 51 with ca46262b. Reads were no slower, and both builds made about 50 handshakes.
So the difference is the price of never writing to one disk. Sending the first writes with the opening would save one of its two steps, about 8 ms here. That was not built.

On these noisier hosts the difference could not be seen. These are the longest waits in the first second of five kills, in two turns each.

| | no fault | a killed server | a killed rack of 3 |
| --- | --- | --- | --- |
| 23a36a8c, the first turn with the extra lines | 112; 97 | 126 to 293; 176 to 307 | 302; 305 |
| ca46262b | 175; 113 | 182 to 399; 132 to 244 | 188; 214 |

## A killed rack's return

We had compared the longest waits of the eight seconds after the return: 104, 89 and 216 ms, against 87, 40 and 51. Second by second, they were something else.

- **The 216 came seven seconds after the return,** and the 89 four to five, beside pauses of 24 to 47 ms. Nearly all rejoins were over within a second.
- The 104 came with quick drops of a server in another rack, and so did the worst first second, of 106.
- The other first seconds took 39 and 35 ms, and ca46262b's 55, 25 and 33.

In the new turns the return's first second took 159 and 452 ms, against 285 and 172. So no cost of the return itself has been shown, and none ruled out.

## 2. Steps of load

`bench load` used to connect anew for each step, so 9,000 handshakes began every measurement. It now keeps its connections, and forgets the last step's backlog.
`--by-volume` tells the volumes that had a copy on a victim from the rest, since one server of 400 is otherwise lost among the hosts' pauses.

30 servers and 6 gateways had 450 clients, and 3 with video, for one turn. No answer in 4.6 million was wrong, and no client hung.

| share of the fleet's rate for each gateway | IOPS | median, ms | slowest 1%, ms | drops a second |
| --- | --- | --- | --- | --- |
| 25% | 11,146 | 15 | 154 | 27 |
| 50% | 22,604 | 28 | 260 | 7 |
| 75% | 33,751 | 24 | 206 | 9 |
| 100% | 44,964 | 25 | 163 | 5 |
| 125% | 56,665 | 38 | 369 | 6 |

- **The tail does not follow the load.** At a quarter, writes of 128 to 256 ms spent 136 at the server, nearly all of it waiting for the other copy, and 4 in the gateway's queue.
- **Two machines of 15 had 89% of 1,490 false drops.** Their hosts took about two cores from each. In the 2 s that we read, copies were back within about 0.5 s, and were dropped again. The log never called either machine slow.
- Reviewing took 5 to 11% of a gateway's profile at 100%, where it had been a fifth. That is under 0.1 cores, and mostly misses of the cache, so we left it.
- Three of the 30 servers got no busy volume, as [placement allows](spreading-new-volumes.md). The fullest had 1.27 times the mean.

## The final code

Since those turns, a freeze at each burst of dials and the leader's repeated dials have been mended. So a last question for the same 27 machines: do a killed and a paused server now cost less than with ca46262b?

**No: on these hosts a kill costs a little more, a pause the same in two turns of three, and a killed rack's return more in all three.** 72b691c5 took turns with the last release on a new cluster, at 1,200 IOPS with the full check.
Every answer was right, and none was an error. The hosts took 0.05 to 0.3 cores from the median machine, and up to 2.5 from the worst. These are the longest waits in each fault's first second, in ms.

| three turns | ca46262b | 72b691c5 |
| --- | --- | --- |
| The machines' longest pause, with no fault | 48; 72; 59 | 48; 61; 78 |
| The median request | 11.9; 11.2; 15.0 | 7.4; 7.9; 9.4 |
| A usual second | 96; 125; 145 | 77; 63; 157 |
| A server killed, three times | 186, 69, 108; 200, 96, 69; 96, 131, 98 | 100, 292, 102; 80, 162, 88; 121, 141, 144 |
| The median of those | 98 | **121** |
| A server paused, three times | 357, 338, 385; 381, 450, 332; 400, 346, 372 | 365, 347, 401; 209, 241, 129; 406, 415, 371 |
| The median of those | 372 | **365** |
| A rack of 3 killed | 106; 130; 125 | 109; 103; **379** |
| Its return | 58; 53; 153 | **236; 139; 186** |

- **A pause's gain needs quiet hosts.** On quieter ones 58d1e1bd took 110 to 149. Here the first quick drop came after 62 to 111 ms, and the partners' others one by one until 200 to 460.
  The mark-down came at 340 to 520. So the slowest write waits about as long as for probers. We did not trace why the later drops were late, and 58d1e1bd had no turn on these hosts.
- **So we cannot clear the return, as the section above nearly did.** In each turn its first second had 2 to 7 quick drops, mostly of one server that had not been away. Whether the return provokes those is not known.

# A fault must not start other work

**The problem.** With [detours over standing links](standing-links.md), one cut cost 15 to 30 ms at any size. A storm still cost seconds, and a
crowded fleet could stay collapsed after the storm had ended. The detours were a small part of that. The rest was the nodes finding out what was
wrong: handshakes, sweeps and probes, which made healthy nodes late, which started more of the same.

## What the prototypes showed

These ran with real packet drops on one machine. Most builds had one run, so only large differences count.

| finding | evidence |
| --- | --- |
| Handshakes were the storm. | At 80 × 24 the release made about 10,000 in a run and stalled for 1.8 s. Keeping connections left about 450, and 46 to 157 ms. |
| A late process was dialled because it was late. | A starved server got 109 to 156 handshakes in 3 s. |
| Doubts made strangers meet. | One fill at 400 × 120 made 53,835 handshakes, and 35,712 were between servers that had no call for each other. Each new link widened the next search. |
| Sweeps compete with detours. | With sweeps nearly off, a storm at 200 × 60 went from 317 to 204 ms. With the release's sweeps and redials, 400 × 120 collapsed for minutes. |
| Everybody misses a manager at once. | A paused leader had 531 handshakes waiting for it. Redialling at leisure took a storm with a killed leader from 213 and 307 ms to 59 to 88. |
| A link's own memory of delays goes stale. | After heavy I/O a search began after 105 ms at the 90th percentile, and 833 at worst, with a third of the cores idle. |

Two of their cures were too strong. Sweeps paced by the fleet's size alone would take 5 s over a row of 400, even on idle machines. And a node dialled for
another's sake only by chance, which lost the one route that a hard pattern leaves. Several rules also switched on at 16 or 64 nodes, where the simulation seldom goes.

## The rules

1. **A link keeps its connection.** While no call lacks a route, TCP's retransmissions test it for nothing. The first dial waits until just after the fourth of them (1.75 s), and
   0.2 s longer for each other link in trouble, up to 8 s. A dial from the other end cancels that wait.
2. **The kernel is the witness.** Bytes that stay unacknowledged are the proof of a cut, in place of a dial that nobody answers. A peer whose kernel
   acknowledges is only late, and gets no dial for 8 s.
3. **One handshake at a time** for each link. Those that nobody waits for share 50 a second for new links, or 2 if the two nodes have never needed each other. Replacements share 4,000 a second in the whole fleet. A dial that is not answered is not rationed.
4. **Links are dialled before they are needed:** gateways to servers, partners, buddies, and managers to everybody.
5. **A manager is redialled at leisure** when only reports and watches wait: at a random time within 2 ms for each node of the fleet.
6. **Work that no call waits for yields.** A node's strain grows with its round trips and the lateness of its timers, and divides every such budget.
   A sweep starts with a small batch, doubles it while the node is calm, and halves it when not. On idle machines a row of 400 takes 0.2 s instead of 0.13.
7. **A node that the log has down is no news.** Its silence starts no sweep. It is still dialled: a prototype that stopped looking left such nodes down for good.

Rule 2 made the budget for guesses needless, since a handshake is no longer a guess. The mode for wide faults, which began at 32 links in trouble, became rule 1's formula.
The simulated network now tells a link what has been acknowledged, so virtual time runs the same rules as real kernels do.

We first meant to take a retransmission time-out as the proof. But a lone packet is first sent again as a tail probe, which the kernel does not count, so by our reading
the proof would come after 0.4 s instead of 0.3. Two readings of the acknowledged bytes, 0.1 s apart, need no such knowledge.

## What we got wrong, and how we found it

These are from labs of 60 × 18 or 80 × 24 on four cores, which is far too few, and so a good test. Each figure is one run unless it says otherwise.

**Probing the links in trouble was a load of its own.** They had three times the healthy budget, and stay on probation for up to 16 s after a heal. At 60 × 18 the lab used 1.45 cores in health,
and 2.5 for those 16 s. A node's links in trouble now share the 20 probes a second that one would get, down to one a second each. A gateway then sent 3 MB a second after the heal instead of 7.

**A late process was still called a cut link.** A starved fill at 400 × 120 gave 125 `link` verdicts and 3 fences with no cut. We suspected that starved kernels acknowledge late. So we logged the kernel's counters at each cut,
in a fill at 80 × 24. In a random 40 of its 250, not one byte was owed. Two old rules had done it: a silence of 1.5 s, and a detour that answers meanwhile. A starved process can leave one connection unread for seconds while it serves others and reports.
Those rules existed for one fault, large packets lost only on the way back. But there the other end has the proof, since its pong is never acknowledged. So the prober now tells it that the pong is overdue, and it looks.
A late process is reported apart from the cells, and counts only towards `down`. The same fill then gave no verdict, and 82 handshakes instead of 1,314; changes to the stall rule and to the leader's patience landed between the two runs.

**Surveys fed themselves.** One storm with a paused leader stalled for 13 s, and the cores were still full 4 s after the heal. Of 1,100 handshakes, 900 were made for surveys. Searches that were only slow had started them; late answers made every node
missing; and each query had its taker probe and dial all the missing. Now a survey starts later when round trips are long, and a strained node tests each link less often. Two more runs made 46 and 53 handshakes at the gateways, against 566, and recovered with the heal.

**Probes filled a narrow port.** With every server at 1 MiB/s, 18 MiB of writes took a minute in simulation, in the last release too, and now sometimes failed. We counted frames: 42 MB of writes, and over 500 MB of padding.

| change | time |
| --- | --- |
| none | 56 to 72 s |
| no padding in the monitor's probes of a link that has had a queue | 36 to 60 s |
| nor in a search's | 36 to 52 s |
| no handshake into a queue (they fell from about 580 to 114) | 53 to 78 s |
| a queue counts as present for both lanes, for about its own length after it was last seen | 12 to 16 s, in 12 runs |

The first three looked right and did nearly nothing, because each connection judged the queue by its own last pings, which it forgets within seconds. The price is that for 20 s after a queue an idle link is not tested for large packets.

**A node that was down cost the whole fleet.** Every server knocked at it, and a change in even an unreported link caused a report. On its return hundreds shook hands with it for nothing.
Now such a bystander dials it every 2 s at fleet size, and shakes hands only if it stays down for a few seconds more.

**A short row needs two rounds, not three.** To save idle CPU we had a server go round its gateways in 0.6 s. An idle cut then sometimes took over 0.9 s to show. Two rounds keep the old worst case at 24 gateways, with a quarter fewer probes.

**We could not delete the count of a carrier's losses.** Probes now go out after a few milliseconds of silence, so we expected it to be needless (3d6baf4, undone by 00caae6). Under 10% loss, four trials took 27, 102, 51 and 34 ms
without it, and 21, 39, 55 and 35 with it. That is too few to tell, so it stayed. The files that judge and dial links grew from 1,680 lines to 2,220, although three measures of delay became one.

## At 400 × 120

One lab on 24 cores, with 4,800 small requests a second, on a machine that had other work. 10,065 pairs flap for 5 s. Each figure is the longest request of one trial, in ms, with the trial's handshakes in brackets.
No trial had an error, a degraded write or a false `down`. The goal is 100 ms. The last release took 2.8 s on 32 quiet cores.

| build | storm | leader killed | leader paused |
| --- | --- | --- | --- |
| c9d84eb | 406 (819) | 459 (1,253) | |
| 4a09d47: the first two changes below | 427 (667) | | 912 (547) |
| 121315d: all five | **210** (91), 52 (13) | **551** (650) | 84 (14) |

We had expected the cuts to be the hard part. Their searches took 1 to 3 ms. Every trial's worst request came within 0.4 s after a heal.

1. **An old silence delayed a new call.** A server's pong can wait in TCP's back-off after the heal. The peer then looks late, and a detour round a late peer waited for half of the silence so far, which began at an idle probe.
   The logs had searches of 206 and 240 ms whose echo took under 1 ms. Only the calls' own wait counts now. We took this for the whole cause, and the next run was no better.
2. **An outage came back as light loss.** Keeping the connection keeps its count of retransmissions, and the next probes came seconds later. So links were impaired again 11 to 16 s after the heal, and dozens got verdicts. With those counts
   left out, two did, and none in the four later trials. The simulation has no such counters, so only the labs show this.
3. **The leader's checks made detours.** A node that was asked about a cut link also searched for a route, which only the verdict `down` needs. Some 350 idle detours came in 0.2 s, as round trips rose from 2 to 20 ms or more.
   Now it searches only for a node that has stopped reporting.
4. **Each heal started sweeps.** If TCP found one heal by itself it will find the others, so only a heal that a dial found starts one.
5. **A long cut's heal was 5,000 handshakes in two seconds**, at 50 a second for each of 130 nodes. With the fleet's shared rate, a cut of 100 servers from 30 gateways went from 2,505 ms to 68, and a rack's return from 3,848 to 1,217.

**The misses.**

- The 210 ms came 0.18 s after the first heal. Round trips were under 15 ms and no search took long, so it was not crowding. It is about one TCP time-out, but we did not find which connection waited.
- The 551 ms came as the killed leader started again, at the heal. That trial had about 640 more handshakes than a plain storm. A new process must meet every node, and the leisure of rule 5 spreads that over only a second. We kept no logs, so the cause is not proven.
- The last calls leave their detours 30 to 65 s after a storm. A link with three strikes must be calm for 16 s, and a gateway with 183 such links probes each only every 6 s.
- A rack that returned was held as `ambiguous` for 15 s, since its links came back more slowly than a verdict's window. Nobody was blamed and nothing moved.

**Overload ends with its cause.** At 60 × 18 on four cores, 200 busy loops ran for 6 s. Requests took up to 445 ms, and 5 ms in the second after. There was no handshake at a gateway, and no verdict.
Under a closed loop with busy loops besides, 40 × 12 stalled for 10.5 s against the last release's 0.9, and kept making a few needless detours a second. One server stood still while thousands of probes waited for it. Searches for a late peer now slow down
in a crowded fleet; we did not run that case again.

**Health.** At 60 × 18 with 720 requests a second, the last release used 1.9 to 2.0 cores in one run, and builds of this work 1.0 to 1.8 in seven. The machine's other load moves that figure as much as the code does.

## Verdicts

The model of the monitor now has the slow start, TCP's retransmissions and the wait before a dial. It still starves no process, so it cannot show a sweep that yields. These are the same 10,000 seeds, some of whose patterns with no fault now have a slow server.

| | last release | 121315d |
| --- | --- | --- |
| within 3 s: under I/O, on idle links, all others | 100%, 95.8%, 74.0% | 100%, 96.1%, 74.7% |
| patterns with any mistake | 7 | 8 |
| needless `link` verdicts | 9 | **59** |
| blocks not named whole | 0 | **4** |
| healthy gateways fenced, or servers evacuated | 0 | 0 |

The two that got worse move no data, and were chance. Three patterns gave 52 of the 59 verdicts. Each had a rack of a full fleet whose mostly idle links were down for about half a second in every two or three.
Sweeps then find only part of the block, and some of its other links get verdicts of their own. So we drew 1,000 new patterns with such brief flaps at 400 × 120. The last release gave 796 needless `link` verdicts and a mistake in 260 patterns,
and the newer code 642 and 229. Neither fenced or evacuated a healthy node. The weakness is old, and remains.

On real processes, an idle 12 × 4 lab, in seconds from the fault. One trial each.

| fault | last release | now |
| --- | --- | --- |
| a link | 2.3 | 2.3 |
| large packets, one way; the other way | 2.6, 2.3 | 2.5, 2.4 |
| a server from all gateways | 2.3 | 2.3 |
| a gateway from all servers, with resets | 2.6 | 2.4 |
| a link that loses 10% | 4.4 | 5.6 |
| a block that flaps, 0.33 s in every 1.83 | 4.2 | 4.0 |
| a paused server; a paused gateway | 3.8, 3.7 | 3.8, 3.6 |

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
3. **One handshake at a time** for each link. Those that nobody waits for share 50 a second, or 2 a second if the two nodes have never needed each other. A dial that is not answered is not rationed.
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

## Verdicts

The model of the monitor now has the slow start, TCP's retransmissions and the wait before a dial. It still starves no process, so it cannot show a sweep that yields.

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

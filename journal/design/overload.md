# A greedy client or a narrow port should hurt nobody else

**Floods now do little harm.** The [fourth try](#fourth-try-the-scheduler-as-built) is the product's scheduler, with [later rules](yielding-to-streams.md) that change its first and fourth.
Streams beside a flood are mostly 0.1 to 0.2 s late, where they were 10 s. The target is 0.15. Ports that drop to 1 MiB/s needed
[another rule](behind-a-queue.md).

## The problem

With nothing broken, a render farm or a backup that fills the servers' ports leaves every editor behind by about as long as it runs.
Ports that are merely narrow cost healthy copies, and give `EIO`. There are two root causes.

1. **Data in flight is bounded by memory, not by time.** A gateway allows 8 MiB for each unit and direction. So the queue forms in a port or a disk,
   where nothing can be put in order or cancelled, and where pings wait too.
2. **Probes are not bounded by what a port carries.** An idle gateway sends 560 KiB/s, mostly padding, and lateness makes more probes.
   With servers at 1 MiB/s, 86% of what the nodes queued in one run was pings, probes and their answers.

## The yardstick

`causeway bench overload` plays each case on a new lab, and `TestTable` in `sim/overload` plays the same code in virtual time. A seed draws the ports
(40 to 80 MiB/s), the streams (10 to 25 MiB/s each, at depth 2 to 8, a third of the ports in all) and three to six greedy clients (depth 16 to 64).
Streams and quiet volumes run in an open loop. Every answer is checked, and every block is read back.

Streams that meet at one server can exceed its port with no flood, and were then up to 387 ms late. So the yardstick draws starting places until a perfect port would need
a queue of 50 ms at most. A flood's share is of what the streams *ask* for, so over 100% means that it took from them.

These are the figures of 827cc7a1 and its neighbours, which treat overload as b302a5a5 does. Ranges are over three seeds, and floods last 10 s.
The labs had six cores of a machine whose load was 100 to 250 on 32, so trust the simulation's. A lab's single figures are one run.

| row | figure | target | simulation | lab |
| --- | --- | --- | --- | --- |
| `streams`, with no flood | Streams late, ms | 150 | 31–34 | 44 |
| `flood` | Streams late, s | 0.15 | 6.9–10.9 | 7.9–11.4 |
| | Quiet volumes late, s | 0.15 | 4.6–10.4 | 5.6–11.0 |
| | The flood's share of the rest, % | 85 | 81–139 | 104–136 |
| | Its slowest client, % of its fastest | even | 52–97 | 55–94 |
| | Recovery, s | 2 | 8–24 | 16–47 |
| `flood-reads`; `flood-writes` | Streams late, s | 0.15 | 7.4–12.0; 8.9–11.5 | |
| `flood-attach` | | 0.15 | 6.9–10.5 | 12.5, and 4 decisions against healthy nodes |
| `flood-cut`; `flood-kill` | | 0.3 | 6.9–11.3; 7.2–12.2 | 11.9; 12.9 |
| `slow`; `flood-slow` | Dropped after, s | no later | 0.3–0.5; 0.5–4.0 | 0.5; 1.8 |
| `narrow-servers` | Errors; decisions against healthy nodes | 0; 0 | 0; 3–9 | 0; 17 |
| `narrow-sudden` | | 0; 0 | 0–1; 7–12 | 0; 10 |
| `narrow-attach` | | 0; 0 | 0–11; 0–1 | |
| `narrow-gateway` | | 0; 0 | 0; 0 | |
| `idle` | A server; a gateway, KiB/s | 64 | 292–300; 565–567 | 290; 559 |

The simulation charges no CPU time, and counts bytes between two capped servers only at the receiver. So it flatters small pieces and writes.
Its cap on a gateway also holds for NBD clients, as a lab's does not, so a quiet volume's wait in `narrow-gateway` means little there. Runs of one seed differ, by up to threefold in lateness.
The yardstick has no row for capped disks, for which the simulation lacks a rate, nor for 120 gateways on one server (`TestManyGatewaysKeepToAServersMemory`).
`bench video` has quiet volumes beside a hot one with no caps, and `bench cuts` and `bench io` have the costs with no overload.

## What the long waits are, and are not

These were measured at b302a5a5, on eight virtual cores of a busy host. Samples are small.

**The stalls at half load are mostly the lab's.** With nine nodes on four cores, half of the peak takes 70% of the cores, and the longest stall was 37 ms (20–112, 13 runs).
The same load with a core for each node gave 11 (7–18). A cut adds about 28 ms. Turning off the collector, fixing the governor or dropping the gate for large work changed nothing.
Touching 2 MiB for the first time cost 6.8 ms there, and slow requests often met page faults, so we guessed that buffers touched in advance would help. They did not: 127 ms against 107, in 12 trials each.

**The fleet's 93 s waits can come from a clients' path that is only slightly too narrow.** One gateway, 75 clients at depth 64, packets of up to 60,000 bytes:

| impairment | longest wait, s | of that, once sent | TCP back-offs in a row |
| --- | --- | --- | --- |
| 2% loss; 10% | 1.2; 2.0 | all | 2 |
| The gateway stopped 90% of the time | 18 | 2.6 | 0 |
| The clients' port 5% above the load | 0.3 | all | 0 |
| **5% below it, with a queue of 256 KiB** (4 runs) | **57–65** | all | 7–8 |
| That, with BBR; with the time-out capped at 1 s | 49; 22 | 29; 15 | 6; 10 |
| That, with segments of 1,400 bytes (2 runs) | 42–44 | **2.5** | 2 |

The bold row served 95 to 97% of its load and hung whole connections, as the fleet did. We think that a nearly full queue keeps refusing one large retransmitted segment while small ones pass.
About 90% of all the waiting came before sending, behind the clients' depth, which is why `bench load` now gives the two waits apart.
Capping the segment size is not built, and its cost to video is not measured. Only many machines can say whether the fleet's tunnels were that queue.

## First try: a window of delay in each gateway

Requests wait in the gateway or `attach`. Each primary and direction has a window, the bytes that it last served in 25 ms. A piece is cut as it leaves, to fit.
Volumes take turns by bytes, and large ones keep to 3 ms while another has small requests. A deadline runs from the path's last answer.
All of a node's padding comes from one budget: 16 KiB/s, and a thirty-second of its data.

| ports of 1 MiB/s, 3 runs each | b302a5a5 | with it |
| --- | --- | --- |
| One gateway, 64 writes of 1 MiB | 5–32 errors | none |
| A quiet volume's median wait there | 4–50 s | 30 ms |
| All gateways, nine `attach`es | 9 errors | none |
| All servers, from the start or suddenly | 3–8 approvals to drop copies | none; a false `down` in 1 run of 12 |

In single runs the window alone cured narrow gateways, and narrow servers needed the budget too. It also cured the simulation's narrow relays, capped disks and returning server.
Beside hot writes a quiet volume's p99 fell from 23 to 8.9 ms, and the writes lost 26%.

What failed:

- **It does nothing for streams beside a flood:** they were 9.9 to 11.1 s late. Gateways share unfairly, so that one greedy reader got 223 MiB/s and another 8. A stream needs more than an equal share of the server that it is passing,
  and at depth 2 it needs a short queue too. The 3 ms rule starved streams by itself.
- **It hides a slow server,** whose verdict needs the queue that the window removes: 12 to 15 s of stall, against 0.4 to 0.7.
- It raised the stall at half load to 84 ms. A target of 60 ms and no 3 ms rule brought back 32. The network's delay and the server's own time need separate targets.
- It broke 12 of 649 simulation tests, mostly of bad blocks and slow disks. A refused piece must leave the window, and the target must allow for a sync.
- At 256 KiB/s servers still collapse, and worse than before, since witnesses' echoes of 128 KiB are outside the budget. Ramping those up dropped copies falsely. So 1 MiB/s is the floor to promise.
- One old window still crosses a port that narrows suddenly, for a stall of up to 6 s. Restarting idle paths at 64 KiB shortened that, and cost large writes 17%.

## Second try: light and heavy volumes, and servers' advice

A volume is heavy if it has over 6 MiB outstanding, or is behind and not sequential. Each server, class and direction has a window, with targets of 60 ms for light volumes and 25 for heavy ones.
When a stream's piece is delayed, or its client is *behind* (at its greatest depth for 30 ms), its gateway tells the unit's servers, and they tell every gateway that asks.
Heavy windows there then keep to 5 ms, or 1 ms, in pieces of about 32 KiB. A small read frees its room when the primary's data arrives, since waiting for the secondary's confirmation let a queue there shrink the primary's window.

| on a lab | b302a5a5 | with it |
| --- | --- | --- |
| Streams' worst lateness | 9.7–10.3 s | 126–327 ms (9 runs) |
| Quiet volumes' | 7.5–9.4 s | 65–254 ms |
| The flood's share of the rest | 85% or more | 75–90%; 65–71 if it only writes |
| Streams through a cut; a kill and resync | 7.7; 8.8 s | 111–698; 323–564 ms |
| A slow server's stall; dropped in a flood after | 360–543 ms; 2.8 s | 462–548 ms; 3.3 s |
| Longest stall at half load | 22, 33, 311 ms | 57–66 ms |

| left out, 3 floods each | streams, ms | flood's share |
| --- | --- | --- |
| Nothing | 86–347 | 77–92% |
| **All advice** | 2,370–4,587 | 74–90% |
| **"Behind"** | 152–1,702 | 77–90% |
| **Freeing a read's room early** | 171–768 | 48–66% |
| A window for the secondary | 188–586 | 67–90% |
| Telling the next unit's servers | 157–561 | 77–90% |
| Going by the mean delay; pauses; the rule after idleness | 244–336; 214–236; 111–451 | 73–91% |

Only the bold three are clear of the noise. What failed:

- **Ports that drop suddenly to 1 MiB/s lose copies again** (5 and 6 approvals), probably through the larger light windows.
- Single requests of the flood waited for 20 s.
- It has too many constants, and its classes are fixed sizes. A deep stream is heavy, a shallow copy is light, and random floods of depth 4 left streams up to 1 s late. `attach` gets no advice.
- Having a server check its own link when gateways held pieces gained nothing. Making resyncs yield to streams left those 285 to 862 ms late.
- Three runs of an earlier build hung at once, on an overloaded host. That is unexplained.

## Third try: each server gives credits to the client that has used least

This is b9196e0a, which 7d5440de reverts. Its core, `transport/fair`, is pure and has transcripts. It has no classes, no advice and no "behind".

1. Before a gateway sends a piece of over 16 KiB, it asks the unit's primary for a credit. Afterwards it returns that, with the time that the piece took.
2. Each server has one window for reads and one for writes, moved as in LEDBAT towards a delay of 4 ms, or 8 for writes. A credit is a quarter of the window, and at least 32 KiB.
3. The next credit goes to the client with the least *use*: its bytes of the last 100 ms in the whole cluster, which its gateway knows, and its backlog up to 8 MiB.
4. Use falls while a client waits. A much lighter client may fill four windows. A window that is not in use shrinks.

We chose the constants on seeds 1 to 3. These are seeds 4 to 6, with the second try rebuilt and played by the same yardstick.

| | no scheduler | second try | third try |
| --- | --- | --- | --- |
| Streams late, ms | 6,900–10,900 | **68–170** | 111–198 |
| Quiet volumes late, ms | 4,600–10,400 | 65–75 | **21–47** |
| The flood's share, % | 81–139 | **61–79** | 48–60 |
| Its slowest client, % of its fastest | 52–97 | 27–89 | 43–98 |
| Its longest request, s | 0.4–2.5 | 1.1–6.3 | 1.0–6.3 |
| Recovery, s | 8–24 | 0 | 0–1.3 |
| Only reads: streams, ms; share; evenness | | 54–97; 73–94; 37–80 | 133–257; 63–73; **96–97** |
| Only writes | | 53–106; 80–90; 72–89 | 235–417; 70–73; **96–98** |
| Streams through a cut, ms | 6,900–11,300 | 67–356 | 141–278 |
| Streams through a kill and resync, ms | 7,200–12,200 | 86–2,137 | 983–1,193 |
| A slow server is dropped after, ms; in a flood | 293–508; 457–4,032 | not run | 306–353; 313–631 |
| Decisions against healthy servers at 1 MiB/s; suddenly (seeds 1 to 3 with no scheduler) | 3–9; 7–12 | 2–5; 0 | 0–3; 1–2 |
| **On the busy lab:** streams late, ms | 7,900–11,400 | **140–399** | 486–1,428 |
| Quiet volumes late, ms | 5,600–11,000 | 76–148 | **32–76** |
| The flood's share, %; evenness | 104–136; 55–94 | 65–91; 6–65 | 37–59; 63–87 |

**As built, the simpler design loses.** It shares more evenly, serves quiet volumes better and hides no slow server. But it leaves the flood half of the ports, and on real processes its streams are 1.6 to 7 times as late
as the second try's. It keeps its queues short even when no stream needs that, and each piece pays two more calls and a round trip. Neither design gives a mixed flood 85% in the simulation.

Each rule alone, on seeds 1 to 3, in floods of 3 s, with an overdraft of two windows:

| change | streams late, ms | share, % | longest request, s |
| --- | --- | --- | --- |
| None (6 runs) | 229–428 | 60–70 | 1.2–2.3 |
| No overdraft | 335–826 | 70–75 | 1.3–2.3 |
| An overdraft of four windows (6 runs, before credits had tickets) | 108–281 | 55–69 | 1.2–2.4 |
| Use of this server, not of the cluster | 277–1,100 | 68–74 | 1.5 to the whole flood |
| No backlog in the use | 238–331 | 67–72 | 1.3–2.1 |
| Use does not fall while waiting | 208–382 | 66–70 | 1.4 to the whole flood |
| Pieces of at least 256 KiB | 261–569 | 62–69 | 1.5–2.7 |
| A read's delay taken one way, at its own port only | 160–660 | 55–57 | 1.3 to the whole flood |

What failed, and our wrong guesses:

- **The first build left streams 3 to 13 s late, and the flood 34%.** Syncs alone exceeded its one target of 4 ms, so write windows fell to their floor, which held the streams back too. Writes got their own target, and light clients the overdraft.
- **A higher target gave the flood less,** down to 25%. Longer queues set off needless detours, a detour loses the replies in flight, and each lost credit held its room for 2 s. Credits must be idempotent: the asker now names the ticket.
- **A window that grew while the port was free let the flood's first burst through.** Streams were 420 to 1,438 ms late, and quiet volumes up to 1,028. Shrinking unused windows, together with a cap of 2 MiB, gave the figures above. The first try met the same fault.
- We expected the backlog to matter, at a flood's start. It is within the noise.
- We blamed the low share on reads' delays including other ports' queues. Measuring one port alone gained nothing. At depth 64, reads alone got 68 to 77%, so the flood's depth is not the whole cause either. The rest is unexplained.
- Narrow ports still cost copies. Probes are not budgeted here.

It has no part for `attach`, resyncs or a secondary's port. Its cost with no overload was not measured, and the other tests were not run on it.

## Fourth try: the scheduler as built

The core is `transport/fair`, which is pure. `gateway/admit.go` runs it, above the numbering of writes, and `server/advice.go` is the servers' part.
`attach` runs the same code from end to end, and its gateway only passes the words on. Nothing has a call or a round trip of its own.

1. **A client is heavy if it has no slack:** each request follows an answer at once. Its bytes then count as greed, and otherwise against it. Greed and backlog of over 6 MiB make it heavy.
2. **Each path has a window for either class.** A path is a primary's reads, or the writes to one set of servers, and is learned from the answers. Targets are 60 ms for light clients and 10 for heavy ones, which triples for writes.
3. **Each answer has the server's times,** so the wait in the data's own ports is told from that on the way back, and from the disks'. Disks have a target of 250 ms, plus twice what they take when given little.
4. **Each piece says whether its client is delayed or behind, and each answer passes that on.** "Delayed" makes the heavy target 2 ms. "Behind" counts heavy windows as a sixteenth, and keeps their size for afterwards.
5. **Answers give the heavy clients' mean use.** One with less gets up to twice the target. Within a gateway, the order is by wait over use to the fourth power.
6. **A quick path cuts nothing.** It has lately carried a large piece at 170 MiB/s.
7. **A unit that stands still gives its room back,** and trickles. A piece's deadline leaves out the time for which it only waited its turn.
8. **All of a sender's paths together get twice what it has lately carried,** so that their first windows do not add up.
9. **Moves, scrubs and merges work for a quarter of the time** at a server whose requests have waited 70 ms at their senders. Without that, a move took up to 25% of a full link, since it saw no queue.

### Results

These were measured before rules 8 and 9.

`TestTable`, with floods of 6 s, on seeds 31 to 33, which we did not tune on. "Before" is the yardstick's table above, with other seeds.

| row | streams late, ms: before | now | quiet volumes, ms | flood's share, % | evenness, % |
| --- | --- | --- | --- | --- | --- |
| `flood` | 6,900–10,900 | 60–385 | 74–147 | 58–77 | 31–82 |
| `flood-reads` | 7,400–12,000 | 47–173 | 53–93 | 86–92 | 81–86 |
| `flood-writes` | 8,900–11,500 | 58–191 | 41–116 | 80–88 | 76–97 |
| `flood-attach` | 6,900–10,500 | 53–101 | 39–59 | 62–78 | 61–79 |
| `flood-cut` | 6,900–11,300 | 84–176 | 61–69 | 63–71 | 60–87 |
| `flood-kill` | 7,200–12,200 | 575–770 | 130–256 | 67–73 | 36–76 |

A slow server is dropped after 311 to 493 ms, or 531 to 1,837 in a flood, as before. No row had an error. The flood's longest request took 1 to 4 s, which is mostly its own depth.

**Real processes do worse.** On a quiet machine, `flood` with seeds 41 to 43 and 10 s left streams **278, 399 and 2,401 ms** late, and quiet volumes 127 to 326. The flood got 62 to 70%.
Recovery took 0, 0.4 and 7.9 s. Seeds 1 and 2, with 5 s on an earlier build, gave 166 and 192 ms and 81%.

Most of that was in the flood's first second. Its clients had earned credit while their volumes were filled, and stayed light. And a small piece that overtook others could pass a capped path for quick.
Credit now excuses a backlog only while the client has slack, and ends after an idle second. Speed is taken over a window's whole busy spell.
The two together took those seeds from 415–503 ms to 162–256, on six cores whose other load fell meanwhile. The simulation had not shown it: it gave 73 to 91 ms.
**As it now stands,** with new seeds 51 to 53, streams are **165, 229 and 389 ms** late, quiet volumes 145 to 234, the flood gets 52 to 80%, and recovery takes no time. That host was taking a third of the machine's speed.

With no overload, on that machine (AMD EPYC, 32 cores), in three runs each, by turns, before those changes:

| | without the scheduler | with it |
| --- | --- | --- |
| Mixed 4 KiB, thousands a second | 37.8–39.6 | 38.9–40.4 |
| Reads of 1 MiB, MiB/s | 2,377–2,534 | 2,330–2,487 |
| Writes of 1 MiB, MiB/s; p99, ms | 1,364–1,471; 32–33 | 1,320–1,415; **39–51** |
| `editing`: MiB/s a core; p99, ms | 226–233; 8.8–9.4 | **217–220; 9.5–11** |
| A quiet volume's p99 beside hot writes, ms | 10–14 | 12–14 |

The last misses its target of 8. The first build met it in two runs of three, by cutting the writes, and halved them.
On the disturbed host, with all later changes to the product, large writes had a p99 of **41 to 190 ms** against 45 to 100, and hot writes beside a quiet volume got **656–772 MiB/s** against 856–864.
So pauses of the processors may still start some cutting. Measure that again on a quiet machine.

### What each rule gains alone

`TestFloods` plays the yardstick's load on the core alone, with ports, disks and replication in outline. It takes a second where the simulation takes minutes, and its figures proved close to those.
We chose the constants on seeds 1 to 24. These are seeds 101 to 110: the median, and the range without the best and worst.

| left out | streams late, ms | quiet, ms | share, % | evenness, % |
| --- | --- | --- | --- | --- |
| Nothing | 142 (87–190) | 85 | 78 | 75 |
| **All advice** | 5,100 (4,280–5,922) | 4,120 | 94 | 88 |
| **Credit for slack** | 2,988 (779–5,202) | 85 | 84 | 83 |
| **"Behind"** | 222 (114–328) | 105 | 86 | 82 |
| **Cutting light pieces too, to 64 KiB** | 154 (88–805) | 90 | 66 | 71 |
| **Freeing a read's room early** | 150 (109–281) | 109 | 69 | 87 |
| **Targets by use** | 150 (73–214) | 84 | 81 | 53 |
| Delays taken one way | 153 (73–217) | 87 | 76 | 83 |
| A window for each set of servers, and not each primary | 148 (87–164) | 93 | 76 | 71 |

The last two are within the noise here. On the tuning seeds, in an earlier build, they together raised the share from 69% to 82.
That outline frees a read's room early through `attach` too, as the product cannot.

| harder floods, in outline | streams late, ms | quiet, ms | share, % | evenness, % |
| --- | --- | --- | --- | --- |
| Disks are capped, and not ports | 195 (142–341) | 128 | 91 | 76 |
| Twelve clients of depth 4 | 226 (137–389) | 156 | 63 | 61 |
| Streams start in the flood | 206 (147–**5,774**) | 103 | 80 | 79 |
| Forty clients, each on its own gateway | 366 (231–**5,904**) | 343 | 92 | **14** |

### What failed, and our wrong guesses

- **Least use cannot tell a stream from a flood.** Each of six greedy clients gets about what one stream needs, and each of forty far less. Use now only orders the heavy ones.
- **Staying at its greatest depth is too weak a sign of greed.** A writer of depth 2 does that while it is on time. It was heavy before the flood began, and ended 1.8 s late. Judging a pause by the last request's time, and not the mean, let a flood become light and take everything.
- **A stream that is taken for heavy stays so,** since it never catches up. That is what we saw behind earlier lateness of seconds, and we think it is behind the bold figures.
- **The first build halved large writes with no overload:** 707–747 MiB/s against 1,202–1,341. Part of a chunk went through the journal, so a cut made the server slower, which cut more. Hence rule 6. A mean speed did not do: one hiccup started the spiral.
- **Syncs of up to 0.8 s left a backup 0.2 MiB/s,** since a window grew by its spare time over the whole trip. It now grows by the ports' part alone, and gets 8.6.
- **The scheduler hides its queue from whoever judged by it.** A primary holds a write for a learner for 25 s at most, and now held each piece for that long, so writes failed. Pieces now say how long their request has waited. The hedger no longer saw servers as crowded, so heavy reads are not hedged for 250 ms while their server is heard.
- Pausing between pieces, for windows below one piece, kept streams on time beside forty clients. But it left a flood of writes 49% and not 71, since windows were slow to return. It is not built.
- Telling a read's secondary gained nothing. Having streams with slack yield to one that is behind cost 4 points of share, for no clear gain.
- With true priority in every port, the outline gives 77 ms and 98%. Windows at the edge cannot have both: a port that is nearly full has a queue, and a write crosses six.

### Narrow ports

At 1 MiB/s the simulation gave no error, and no decision against a healthy node in `narrow-sudden` or `narrow-gateway`. It gave 0 to 1 in `narrow-attach`, and **1 to 7 in `narrow-servers`**.
On labs, narrow servers lost copies in most runs, sudden or not, and a narrow gateway is still fenced for a while.
That gateway at first failed up to all of 64 writes, in about one run in three, where 5 failed with no scheduler. Its port held 5 to 8 MiB for two minutes, as pieces went from one other gateway to the next.
Rule 8 and a slower trickle left one such run in six. Large writes now also back off from moving: none failed in ten runs.
A narrow relay that is already in use no longer gives `EIO`. Evenly capped disks failed their test in 1 run of 10, where they did in 5 of 5.
Whole chunks that left while the port was quick take seconds to cross it, and are sent again whole on each detour, since a numbered write cannot be cut.
Later, queues of 200 to 400 ms still come and go, probably from searches and trials. They keep windows at a few blocks, and servers' ports carry only 160 to 365 KiB/s for clients.

## The special cases to delete

A dozen rules guessed whether a silence was a queue. With the gateway's credits and the links' `Queued` both off, the first try had no error and kept every copy in twelve lab runs.
But needless fences came back, and 20 s at 256 KiB/s gave `EIO`. [Some have since gone, and some must stay](behind-a-queue.md#the-links-guesses).

## What comes next

1. Bound the first burst into a port that has narrowed. It is still 2 MiB from each sender, which at 1 MiB/s outlasts a verdict's window.
2. Make resyncs heed the advice. They still have only their own window, and a unit on one copy claims a quarter of the link. We have not measured whether that, or the lost server's port, makes streams late through a kill.
3. See [what the later rules leave](yielding-to-streams.md#what-is-left).
4. Free a read's room early through `attach`, which needs the gateway to say that it has the data.
5. Add rows for capped disks to the yardstick, and metrics for the windows. Hard disks, and links with a long round trip, have not been tried.

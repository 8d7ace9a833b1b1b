# Where the time goes, after the relief's redesign

## The questions

One machine has no real round trips, and only the full size has 520 nodes at three managers' ports. So these need many machines.

1. What have the relief's redesign and the receipts on disk cost a request and a stall, against dae66154? Forty-eight machines can say.
2. At full size, do the rounds with the managers explain [the median of 36 ms](where-the-time-goes.md)? One turn with `never_put_back` can say.
3. What gives way first at full size, in a fault and past saturation?
4. What do one request for each pair, and fewer rounds, then gain? Forty-eight machines first, and the full size once.
5. With managers of two cores, is any fault still worse than with ca46262b? Forty-eight machines can say.

## Method

[`scripts/machines`](../../scripts/machines/play.py) plays a plan on every machine by a common clock, and prints these tables.
The machines are virtual, on shared AMD EPYC hosts. Their speeds differ by up to a factor of 2, and each one's network is a tunnel with one thread on its own cores. Nodes had default settings, two copies and TLS everywhere.

- **Full size** is 383 machines: 200 with two servers each in 20 racks, 120 gateways and 60 for load, all of 4 cores, and 3 managers of 8. It has 360 thin volumes of 25 TiB, and 9,000 clients.
- **48 machines** are 30 servers of 2 cores in 10 racks, 10 gateways of 3, 3 managers of 6, and 5 for load, with 675 clients. Their share of the target's load is 67,500 IOPS.
- Each client has 2 MiB, and sends 4 KiB requests: 70% reads, zipf 0.99, and the busiest client at 2.7 times the mean rate. One more client on each load machine sends the editing mix.
- A request's time counts from when it was due. A read's limit is two bare round trips of 4 KiB, which each machine timed beside the load. A write's is three, and a sync.
- A fault's figure is the longest wait in its first second, for the volumes that had a copy on the victim. A server's fault lasts 2 s, and a rack's 4 s at full size.

## Before: 1dade88c at full size

**The median request took 35 ms at 900,000 IOPS, which is 3.3 times the limit. Without rounds it took 23.** In 121 million requests of the two turns, none failed or hung, no answer was wrong, and every block was read back.

**Our own script spoiled the leader in both turns.** It asked for the placement of each of the 9,000 volumes, and each such question sorted all volumes under the manager's lock, for 18 ms. That was 30 to 39% of each of the leader's six profiles.
So the faults' figures are those of a leader that an operator's script keeps busy. The script now asks once. It had learned the servers of only 7,863 volumes, and of 4,482 in the second turn.

| phase, s | limit, and how it is counted | half | 90% | last | why the last were last |
| --- | --- | --- | --- | --- | --- |
| Nodes healthy | 1.5: by then the managers had a leader | 1.7 | 2.2 | 2.4 | No tail. |
| 360 thin volumes | 0.1: a few commits in turn | 13 | 13 | 14 | No tail: all wait for one leader. |
| A load machine's 150 volumes | 0.2: 19 turns of three round trips | 17 | 17 | 17 | The same. |
| Filling them | 1.8: 300 MiB through one tunnel | 12 | 12 | 13 | No tail. |
| Connecting them | 0.03: ten round trips | 2.4 | 2.5 | 2.7 | No tail. |
| Their first writes | 0.02: a write and a commit | 2.4 | 3.0 | 3.9 | The log took 3,000 to 4,000 owners a second. |

| IOPS offered | served | limit, ms | typical | slowest 1% | slowest 0.1% | volumes 1 s late | bare trip to a manager | pauses, ms: 90%, last | cores stolen: half, 90%, last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 450,000 | 450,614 | 6.2 | 17 | 226 | 1,914 | 24 | 5.1 | 16, 103 | 0.3, 1.3, 2.8 |
| The same with no rounds | 449,888 | 7.0 | 14 | 256 | 1,689 | 20 | 6.0 | 21, 105 | 0.3, 1.4, 4.1 |
| 900,000 | 893,756 | 10.7 | **35** | 2,740 | 5,885 | 441 | 10 | 25, 132 | 0.3, 1.4, 2.5 |
| The same with no rounds | 896,354 | 9.2 | **23** | 1,612 | 4,957 | 255 | 5.1 | 22, 115 | 0.2, 1.1, 2.6 |
| 1,350,000 | 1,295,327 | 16 | 51 | 3,253 | 5,276 | 1,229 | 12 | 24, 112 | 0.3, 1.2, 4.1 |

| at the gateways, at 900,000, ms | in all | its queue | managers | network | server | a secondary's word | reply |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Reads, the middle half | 14.5 | 0.3 | 0.1 | **10.4** | 0.2 | 2.6 | 0.8 |
| Reads, the slowest 1% | 208 | 11 | **94** | 57 | 20 | 15 | 12 |
| Writes, the middle half | 53 | 2.0 | **25** | 10 | 14 | | 1.5 |
| The same with no rounds | 23 | 0.5 | 0 | 9.7 | 12 | | 0.8 |
| Writes, the slowest 1% | 340 | **105** | 85 | 59 | 79 | | 13 |

| the median machine at 900,000, % of its cores | computing | sending | the rest | stolen | idle | disk busy | the tunnel's one core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Servers | 10 | 26 | 14 | 10 | 38 | 59 | 50 |
| Gateways | 12 | 27 | 11 | 6 | 42 | | 60 |
| Managers | 14 | 18 | 6 | 22 | 48 | 21 | 60 |

| touched volumes' longest wait, ms: half, 90% | 450,000: just before | in the fault | 900,000: just before | in the fault |
| --- | --- | --- | --- | --- |
| A server paused | 65, 133; 37, 160 | 435, 1,013; 416, 803 | 71, 384; 112, 619 | 435, 649; 337, 1,179 |
| A server killed | 36, 155 | 373, 633 | 127, 374 | 439, 651 |
| A machine cut from the gateways | 49, 207 | 93, 209 | 159, 392 | 159, 479 |
| A rack isolated | 45, 183 | 1,072, 1,181 | 99, 325 | 1,120, 1,403 |
| A rack killed | 50, 149 | 617, 740 | 92, 411 | 445, 765 |

**The machines mostly waited, so the work is on how they coordinate.**

- **The rounds are the largest part of a typical write,** and a third of the median request. Each manager received 11,000 to 17,600 frames a second, and still 7,700 to 10,800 with no rounds.
- **The last were on slower machines.** Of the 441 volumes that were a second late, 244 went through four gateways whose hosts took 1.4 to 2.3 of their four cores. The worst client fell 39 s behind.
- **Past saturation nothing broke.** Offered half as much again, the fleet served 96% of it.
- With no fault the log took about 35 entries a second: drops of healthy copies on robbed machines, and their returns.

## What we changed

Each has its own entry, with what it gains by itself and what failed.

| change | what it gained |
| --- | --- |
| [One decision for a lost server](one-decision-for-a-lost-server.md) | With round trips of 7 ms, a pause went from 295 to 448 ms to 206 to 275. Kills and racks did not change, and on quiet hosts nothing did. |
| [The leader's shadow](the-leaders-shadow.md) | No plan, question or backup holds up a failover. |
| [Both disks sync at once](both-disks-sync-at-once.md) | A lone write takes one flush again. Saturated writes gained nothing. |
| [The managers' patience](patience-follows-round-trips.md), and [a spared manager](rounds-spare-a-manager.md) | Nothing that 48 machines could show: a write waited 3.5 to 5.9 ms for the managers, against 3.6 to 5.1. |
| [A cheaper pass for a body's key](keys-from-the-processor.md#a-cheaper-pass) | A sixth to a fifth of a link's CPU. |

## After: 13605893 at full size

**The median request took 20 ms at 900,000 IOPS, which is 2.8 times the limit. A lost rack cost its volumes 240 to 350 ms more than no fault.** The targets were twice the limit, and 300 ms.
In 87 million requests, none failed or hung, no answer was wrong, and every block was read back.

This was one turn, on other hosts than the first. **They were quieter, and our script no longer burdened the leader, so much of the gain is not the code's.** The limit itself fell from 10.7 ms to 7.2.

**dae66154 had a turn, and gave no figures.** Of its 60 load machines, 59 got `ENOSPC` as they filled their volumes. We did not trace that. Its placement [gave a few servers most new volumes](spreading-new-volumes.md), and each machine had 8 GiB.

| phase, s | limit | half | 90% | last | before: last | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Nodes healthy | 1.5 | 1.8 | 2.2 | 2.4 | 2.4 | No tail. |
| 360 thin volumes | 0.1 | **15** | 15 | 15 | 14 | 239 commands gave up at their 15 s. Only 327 volumes were made, so the fleet had 9 PB. |
| A load machine's 150 volumes | 0.2 | **30** | 31 | 31 | 17 | No tail. The first waited behind the thin volumes. |
| Filling them | 1.8 | **20** | 20 | 21 | 13 | No tail. |
| Connecting them | 0.03 | 1.0 | 1.1 | 1.2 | 2.7 | No tail. |
| Their first writes | 0.02 | 1.8 | 2.1 | 5.7 | 3.9 | The log took up to 5,600 owners a second. |
| Stopping, and reading back | 1.9 | 7.8 | 8.4 | 11 | | Not traced. |

| IOPS offered | served | limit, ms | typical | slowest 1% | slowest 0.1% | volumes 1 s late | bare trip to a manager | pauses, ms: last | cores stolen: half, 90%, last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 450,000 | 450,114 | 4.8 | 11 | 187 | 1,515 | 102 | 6.2 | 49 | 0.1, 0.7, 2.2 |
| 900,000 | 894,529 | 7.2 | **20** | 2,237 | 5,977 | 278 | 6.6 | 38 | 0.1, 0.5, 2.3 |
| 1,350,000 | 1,319,300 | 12 | 34 | 2,740 | 5,194 | 633 | 7.0 | 60 | 0.1, 0.4, 2.4 |

| at the gateways, at 900,000, ms | in all | its queue | managers | network | server | a secondary's word | reply |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Reads, the middle half | 8.5 | 0.1 | 0 | **6.5** | 0.1 | 1.4 | 0.4 |
| Reads, the slowest 1% | 154 | 7 | 55 | 56 | 9 | 11 | 16 |
| Writes, the middle half | 37 | 0.8 | **19** | 6.7 | 9.6 | | 0.9 |
| Writes, the slowest 1% | 267 | 56 | **97** | 58 | 37 | | 20 |

| the median machine at 900,000, % of its cores | computing | sending | the rest | stolen | idle | disk busy | the tunnel's one core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Servers | 10 | 27 | 17 | 3 | 40 | 53 | 53 |
| Gateways | 13 | 28 | 13 | 2 | 42 | | 64 |
| Managers | 20 | 19 | 10 | 9 | 44 | 14 | 70 |

| fault | load | volumes touched | just before, ms: half, 90% | in the fault | at its end |
| --- | --- | --- | --- | --- | --- |
| A server paused | 450,000 | 71 | 104, 201 | 185, 712 | 74, 208 |
| | 900,000 | 22 | 62, 94 | 184, 258 | 67, 125 |
| | 900,000 | 50 | 69, 147 | **1,224, 2,087** | 1,383, 2,087 |
| A server killed | 450,000 | 5 | 47, 53 | 143, 366 | 76, 116 |
| | 900,000 | 10 | 61, 248 | 219, 619 | 109, 159 |
| A machine cut from the gateways | 450,000 | 69 | 55, 128 | 100, 154 | 173, 293 |
| A rack isolated | 450,000 | 961 | 55, 114 | 386, 488 | 93, 405 |
| | 900,000 | 1,013 | 79, 181 | 430, 609 | 144, 389 |
| A rack killed | 450,000 | 778 | 68, 259 | 328, 537 | 68, 193 |
| | 900,000 | 582 | 62, 153 | 302, 510 | 529, 798 |

We left out a pause that touched no volume, and a cut that touched one.

### What went wrong in it

- **The leader sent one follower about 65 MB/s for over a minute,** where it had sent 12 to all nodes together in the first run. That follower stayed 60 to 170 entries behind, and often lost sight of the leader for a moment. The package for the log had not changed between the runs, and has [a bug that would do this](../bugs/overload/a-late-follower-is-sent-its-entries-again.md).
- **One pause cost 1.2 s.** The server was marked down after 0.5 s, and then the leader logged no decision about it for 1.6 s, while its links went on detours. Every client slowed. The flood above was still under way, and may be why.
- **Making large volumes has become slower.** The log took 327 thin volumes in 18 s, where 1dade88c's took 360 in 8. A manager now applies each entry twice, which is our guess at the cause.
- **The busy volumes were spread less evenly.** A tenth of the servers had at most 2, the median 51 and the fullest 98, against 30, 39 and 61 in the first run. They were made while the thin ones still were.
- **115 writes went to one disk,** with approvals, by the end of the second rack's isolation. The first run had none.

## Forty-eight machines

[Performance](../../docs/performance.md#separate-machines) has three turns of 13605893 with dae66154. The hosts were fairly quiet, and **every fault's median was worse than dae66154's:** a pause 108 ms against 72, a kill 70 against 57, a cut 30 against 23, and a rack 103 against 80.
The worst of the nine was better for each fault, but most of dae66154's worst trials came in its first turn. The log had 3,573, 576 and 2,251 entries with drops, against 89, 1,515 and 1,080.

We did not trace the difference. Two guesses are that a decision now waits 8 ms for each millisecond of the race, and twice a server's last hiccup, and that a write beside a deputy takes one more sync.
So the new race helps where round trips take 7 ms, and may cost where they take 2. An early build of it had hinted at that on quiet hosts, with pauses of 56 to 77 ms against 1dade88c's 51 to 62.

### An earlier set, with the start of this work

c14b2e57, which differs little from 13605893, took three turns with dae66154 and 1dade88c, at half load. The hosts took up to 2.7 cores, and most in 1dade88c's turns. Cells have the median of nine trials, and in brackets the second before.

| ms | dae66154 | 1dade88c | c14b2e57 |
| --- | --- | --- | --- |
| The median request, in each turn | 17, 25, 19 | 20, 34, 36 | 12, 9.8, 18 |
| Its limit | 7.4, 11, 9.3 | 8.6, 13, 13 | 5.0, 5.0, 8.9 |
| A server paused | 163 (59) | 237 (87) | 138 (38) |
| A server killed | 142 (47) | 164 (65) | 95 (48) |
| A machine cut from the gateways | 74 (40) | 141 (62) | 71 (37) |
| A rack isolated | 168 (47) | 194 (74) | 165 (45) |
| Writes on one disk, in each turn | 0, 285, 171 | 51, 312, 26 | 45, 3, 101 |

### Managers of two cores

9b844cb3 took two turns with each release, at half load. The hosts took up to 2.5 cores. Cells have the median of six trials, and in brackets the second before.

| ms | ca46262b | dae66154 | 9b844cb3 |
| --- | --- | --- | --- |
| A server paused | 507 (88) | 259 (45) | 217 (60) |
| A server killed | 149 (60) | 194 (36) | **174** (65) |
| A machine cut from the gateways | 104 (56) | 43 (46) | **127** (62) |
| A rack isolated | 519 (76) | 253 (36) | 230 (65) |
| Entries with drops | | 193, 232 | **1,118, 1,177** |

So kills and cuts were still worse than ca46262b's. That build lacked the two last rules for exactly those, the port that refuses and the early ping, and we did not run small managers again.

### The hosts decide more than the build

One build, 1dade88c, ran in three sets of 48 machines within 80 minutes. Its pauses cost 446 to 562 ms in the first, 51 to 62 in the second, and 123 to 642 in the third. So only turns within one set compare, and even those differ by a factor of two.
Adding 3 to 7 ms to every round trip, on quiet hosts, gave the one comparison that repeated closely. Next time, begin with that.

## What stands in the way

- **A write waits for a round after its copies have answered.** That is 19 of its 37 ms, or three bare round trips to a manager. The round cannot overlap the write without weakening the guard. Without rounds the first run's median was still 2.5 times the limit.
- **A request's trip to its server takes 1.7 bare ones,** and a read also waits for its secondary's word. Sending costs a machine twice as much as computing, and [fewer system calls](calls-packets-and-wake-ups.md) would not change that.
- **A failover is [about a dozen round trips in series](one-decision-for-a-lost-server.md#what-stands-in-the-way),** after a wait that must outlast a hiccup.
- **The slowest 1% are clients of robbed gateways.** Of the 278 volumes that were a second late, 273 went through four gateways, whose hosts took 0.6 to 2.3 cores. The worst fell 39 s behind, and one with video 57. A plain NBD client cannot leave its gateway.

# Where the time goes

The main job at full size: 400 servers, 120 gateways, 9,000 clients and 10 PB of thin volumes, with 4 KiB requests and some video, through faults. [A later entry](the-time-after-the-relief.md) has two newer runs.

**The fleet now serves 900,000 IOPS at a median of 36 ms, where [the first run](#before-the-first-run) took 123 and fell short. It still misses all four targets.**
In 94 million requests no answer was wrong, none was an error, and every block was read back.

| target | at a quarter of the load | at 900,000 IOPS | the first run |
| --- | --- | --- | --- |
| No fault: a median of two round trips and 1 ms | 7.9 ms, against 5.4 | 36, against 15 | 123, against 12 |
| And p99.9 under 10 ms more | 292 | 3,380 | Over a minute |
| A cut, or a killed or paused server: 42 ms more than the machines' pauses | A cut 47 and 90, a pause 160 and 605 | A cut 275, a kill 575, a pause 2,508 | Hidden by backlogs |
| A rack: 100 ms more | Isolated 1,465, killed 588 | Isolated 2,243, killed 1,423 | Hidden |
| The worst client: never 1 s behind | 1.1 to 1.7 s with no fault, and 2.7 with one | 29 s, and 44 with video | 216 s, and 274 |

The faults' figures are those of the median volume that had a copy on the victim. In a second with no fault that volume's longest wait was about 30 ms at a quarter, and 120 at the full load.
Only the cuts at a quarter of the load come near their target, and their slowest volumes waited 384 and 524 ms.

## The questions

[27 machines](a-kill-among-machines.md#2-steps-of-load) held 125% of the fleet's rate for each gateway. Only the full size has 520 nodes at three managers' ports, so only it could answer these.

1. What do the faults cost the volumes that they touch, at a quarter of the load and before any backlog has grown?
2. Up to what load does the fleet hold now, what do the faults cost there, and what gives way first?
3. Two bad machines of 15 made 53 entries a second in the log. Do those of 200 fill it, and do quick drops then help or harm?

The log did not fill: it took about 15 entries a second. The last part is still open, since the load had ended when we turned deputies off.

## The run

24cb1c81 ran first, and [kept its managers late](a-fleet-that-kept-its-managers-late.md) at every load. We mended that while we still had the machines, and began again with an empty cluster.
**The figures here are from that one turn:** 24cb1c81 with the rule that became 64db279c. The last release had no turn, and each fault ran once or twice.
Both turns together cost 491 core-hours. We tried to end the first early, and only moved its later steps up by one, so it never came back to a quarter for long.

- **383 virtual machines** on shared AMD EPYC hosts: 200 with two servers each in 20 racks, 120 gateways and 60 for load, all of 4 cores, and 3 managers of 8. Default settings, two copies, and TLS everywhere.
- **Each machine's network is a tunnel with one thread** on its own cores. Speeds differ by up to a factor of 2.
- **The hosts were quieter than in the first run,** where they took 0.5 cores from the median server's machine. So not all of the gain is the code's.
- Each client had 2 MiB, 70% reads and zipf 0.99, and the busiest had three times the mean rate. Sixty more sent the editing mix. They stayed connected from step to step, and had the light check.
- Each machine played its faults by a common clock, and timed its own pauses, bare round trips of 4 KiB and direct synced writes beside the load.

## The phases

Times are seconds. The limits count a bare round trip of 2.1 ms for each step that must follow another, and 168 MiB/s for a tunnel. They leave out CPU.

| phase | limit, and how it is counted | half | 90% | last | the first run's last | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Nodes healthy, from the first one's start | 1.4: by then the managers had a leader | 1.8 | 1.9 | 2.1 | 4.3 | Its host took 1.3 cores. |
| 364 thin volumes of 25 TiB, from the same | 1.5: seven commits in turn, after that | 18.8 | 20.2 | 21.3 | 39.6 | No tail: all wait for one leader. |
| A load machine's 150 volumes | 0.1: 19 turns of three round trips | 26.2 | 27.2 | 27.7 | 74 | The same. It made 330 a second, and none timed out. |
| Filling them | 1.8: 300 MiB through one tunnel | 21.1 | 22.0 | 25.0 | 118 | Each volume's owner enters the log and leaves it. Not traced further. |
| Connecting them | 0.02: ten round trips | 0.8 | 1.3 | 1.5 | 3.7 | Not traced. |
| Stopping, and reading back | 1.9: 316 MiB through one tunnel | 11.8 | 12.5 | 14.0 | 13.3 | No tail. |

## Requests with no fault

A request's time counts from when it was due. Each row is 4 to 7 s. A read's limit is the two bare round trips.

| IOPS offered | served | typical, ms | slowest 1% | slowest 0.1% | volumes that were 1 s late | bare round trips, ms: client to gateway; gateway to server | their slowest 1% | the machines' longest pause, ms: 90%, last | cores stolen: half, 90%, last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 225,000 | 224,900 | 7.9 | 72 | 292 | 6 | 2.1; 2.3 | 11; 14 | under 8, 75 | 0.06, 0.4, 2.0 |
| 450,000 | 450,100 | 13 | 137 | 310 | 0 | 2.8; 3.1 | 18; 24 | under 8, 51 | 0.05, 0.3, 2.1 |
| 675,000 | 676,300 | 27 | 246 | 1,054 | 58 | 4.3; 5.1 | 24; 32 | under 8, 74 | 0.05, 0.4, 2.3 |
| 900,000 | 889,500 | 36 | 701 | 3,380 | 560 | 6.5; 7.9 | 27; 42 | 8, 146 | 0.05, 0.3, 2.9 |
| 1,125,000 | 1,116,200 | 64 | 1,781 | 4,795 | 448 | 9.8; 12.3 | 37; 50 | 11, 108 | 0.05, 0.3, 2.0 |

So the median is 1.8 times the limit at a quarter of the load, and 2.5 times at all of it. The bare round trips themselves triple, since they share the tunnels with the load.
Up to half of the load, a few volumes were late for a second or two. At 900,000 the slowest 1% went on to reach 2 to 9 s, while the bad machines' clients fell behind and caught up. No client hung, where 29 had.

### Inside the nodes

These are [the nodes' own traces](where-a-requests-time-goes.md), in ms. They begin when a gateway has read the request.

| at the gateways | in all | its queue | managers | network | server | a secondary's word | reply |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A quarter: reads, the middle half | 3.3 | 0.02 | 0 | 2.8 | 0.06 | 0.3 | 0.1 |
| Reads, the slowest 1% | 73 | 8 | 6 | 28 | 14 | 15 | 2 |
| Writes, the middle half | 22 | 0.06 | **14** | 3.1 | 4.3 | | 0.2 |
| Writes, the slowest 1% | 260 | 11 | 26 | 38 | **183** | | 2 |
| 900,000: reads, the middle half | 18 | 0.4 | 0.03 | **14** | 0.2 | 2.3 | 0.7 |
| Reads, the slowest 1% | 440 | 21 | 63 | 129 | 139 | 18 | 70 |
| Writes, the middle half | 51 | 1.4 | **22** | 13 | 13 | | 1.2 |
| Writes, the slowest 1% | 1,206 | **488** | 45 | 140 | **470** | | 64 |

| at the servers, at 900,000 | in all | its queue | disk | other copies | managers |
| --- | --- | --- | --- | --- | --- |
| Reads, the middle half | 0.02 | 0 | 0.01 | 0 | 0 |
| Reads, the slowest 1% | 195 | 131 | 0.3 | 63 | 2 |
| Writes, the middle half | 12.5 | 0.06 | 3.1 | 9.4 | 0 |
| Writes, the slowest 1% | 603 | 89 | 53 | 459 | 0.7 |

## Faults

Each cell has the longest waits, in ms, of the volumes that had a copy on the victim: half, 90% and the last. They count requests that were due or under way in the fault's first second.
A server's fault lasted 2 s, and a rack's of 20 servers 4 s. The last volume is often one that a bad machine had made late already.

| fault | volumes touched | two seconds before | in the fault | the other volumes' median | marked down after, ms | the machines' longest pause, ms; most cores stolen |
| --- | --- | --- | --- | --- | --- | --- |
| **A quarter of the load:** a server's machine cut from the gateways | 108 | 31, 46, 163 | 47, 136, 524 | 31 | | 44; 2.3 |
| Another | 110 | 28, 45, 595 | 90, 150, 384 | 29 | | 101; 2.2 |
| The end of those cuts | | | **334, 459, 492; 230, 399, 867** | 30; 47 | | 30; 2.2, and 66; 2.6 |
| A server killed, twice | Only 2, and 1 | | 1,264; 65 | 29; 31 | 385; 522 | 63; 2.2, and 53; 2.4 |
| The same with 24cb1c81, twice | 117 | 43, 116; 35, 54 | 223, 392, 1,873; 211, 365, 447 | 44; 41 | | 90; 2.7, and 87; 2.3 |
| A server paused | 113 | 27, 62, 382 | 605, 1,010, 1,560 | 30 | 959 | 30; 1.7 |
| Another | 134 | 31, 56, 248 | 160, 320, 714 | 32 | 635 | 48; 1.9 |
| A rack isolated | 1,597 | 28, 126, 724 | 1,465, 1,927, 2,729 | 62 | 1,129 | 161; 2.7 |
| Its return | | | 56, 134, 1,072 | 45 | | 57; 1.9 |
| A rack killed | 1,810 | 30, 197, 658 | 588, 782, 1,784 | 50 | 629 | 68; 2.1 |
| Its return | | | 38, 103, 575 | 37 | | 45; 1.8 |
| **900,000 IOPS:** a cut | 104 | 124, 424, 15,922 | 275, 628, 15,922 | 123 | | 81; 1.9 |
| A server killed | 120 | 119, 271, 6,248 | 575, 1,773, 2,854 | 139 | 432 | 43; 2.0 |
| A server paused, whose host took 1.7 cores | 31 | 514, 2,091, 10,301 | 2,508, 2,653, 9,399 | 125 | Never | 45; 1.9 |
| A rack isolated | 1,326 | 115, 244, 18,307 | 2,243, 2,451, 18,307 | 304 | 1,884 | 84; 2.4 |
| Its return | | | 216, 411, 16,533 | 195 | | 108; 2.0 |
| A rack killed | 1,956 | 121, 235, 9,203 | 1,423, 1,654, 9,979 | 191 | 1,076 | 58; 2.2 |
| Its return | | | 761, 1,125, 10,499 | 663 | | 98; 1.9 |

- Both racks that were isolated were marked down, unlike the first run's. The first isolation took up to 204 ms to begin on its ten machines. In the second the leader changed twice.
- The first two servers that we killed happened to have almost no busy volume. 57 of the 400 had under ten, and the median 110.
- The cuts ended just as they had lasted long enough for a demotion, which came 0.3 s later. We did not find out whether that is why their end cost more than their start.

## The machines

Each figure is the median machine's share of its cores at 900,000 IOPS, with the 90th in brackets. Sending is the node's system time, interrupts and the tunnel. The rest is kernel threads and our probe.

| | computing | sending | the rest | stolen | idle | disk busy | the tunnel's one core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Servers | 12% (14) | 30% (31) | 20% | 2% (11) | 35% | 51% (61) | 55% (58) |
| Gateways | 15% (18) | 29% (32) | 12% | 1% (4) | 42% | | 65% (70) |
| Managers, the middle one and the most | 13% (18) | 18% (18) | 11% | 1% (3) | 58% | 2% | 65% (65) |

Idle is waiting for another machine. Sending costs twice as much as computing.

## Why the last were last

1. **Slower machines.** At 900,000 IOPS, 560 volumes were a second late. 265 of them went through four gateways whose hosts took 0.7 to 2.6 cores, and the worst of those served 3,150 of its 7,500 requests a second.
   The commonest place for their copies was one servers' machine that lost 2.9 cores. At three quarters of the load, 55 of 58 late volumes were on one gateway.
2. **Waiting for the leader, in faults.** In a rack's isolation the leader's tunnel went from 0.64 to 0.95 busy, and a bare round trip from its machine from 10 ms to 49. It made 3,200 to 8,300 new connections a second, in place of 100.
   It gave the rack up after 0.9 s, and the entries that named deputies went on until 2.3 s.
3. **Not more work.** The fullest server had 1.5 times the median's volumes. In the first run the busiest had seven times the median's requests.

## What stands in the way

- **The managers' ports are still the bottleneck.** With no fault each takes 17,000 frames a second, of the 27,000 that it can. So a typical write spends 14 to 22 ms on the managers, which is its largest part.
  A quick drop needs the leader's pings back in 10 ms, which is its usual round trip here. That is probably why two paused servers' drops came one by one, from 190 to 996 ms, where among 15 servers they came from 68 to 168.
  [Fewer rounds](a-fleet-that-kept-its-managers-late.md#other-options) halved that round trip, but slowed the median. Real network cards would have room, and `never_put_back` has no rounds. Neither was tried.
- **The leader's own questions fill its port in a rack's fault.** Its dials were 8% of its profile. cd1d36a1 has since given the repeated ones a budget, which has not run at this size.
- **Nothing takes a plain client off a slow gateway,** and a machine that loses two thirds of its cores keeps copies for many seconds. About 3% of these machines lose over a core at any time, which is enough to own the slowest 1% of requests.
- **Stalls of 42 ms cannot be shown here.** With no fault, the median volume already waits 30 ms once a second, and some machine pauses for 50 to 150.
- Making volumes is some 200 times its limit, and filling them 12. Both wait for one leader.

## Before: the first run

It served 774,000 of 847,500 IOPS, at a median of 123 ms, which is about ten times the limit. Some clients fell 216 s behind, and one with video 274. In 165 million requests no answer was wrong, and every block was read back.
The machines mostly waited: for the managers, for a few servers that had been given seven times their share, and for their hosts.

It was of 97038446 with [a longer patience for rounds](rounds-among-jitter.md) and the first half of [the windows' fix](../bugs/overload/windows-starved-clients-among-hiccups.md). The last release had no turn.

- **383 virtual machines** on shared AMD EPYC hosts: 200 with two servers each in 20 racks, 120 gateways and 60 for load, all of 4 cores, and 3 managers of 8. Default settings, two copies, and TLS everywhere.
- **The hosts were busy.** They took 0.5 cores from the median server's machine, 1.8 from one in ten, and up to 2.8. In 15 s a tenth of the machines paused for over 50 ms, and the worst for 205.
- **Each machine's network is a tunnel with one thread** on its own cores. Speeds differ by up to a factor of 2.
- **8,475 of the 9,000 clients ran,** since seven of 120 load programs never got their volumes. Each had 2 MiB and a mean of 100 requests a second: 70% reads, zipf 0.99, and the busiest client at 2.6 times the mean. Sixty more sent the editing mix.
- Each machine played its faults by a common clock. Each second it noted its pauses, CPU by process, stolen time and pressure. It also timed bare round trips of 4 KiB, and direct synced writes, beside the load.

| bare, ms | least | median | slowest 1% |
| --- | --- | --- | --- |
| Client to gateway | 0.8 | 4.5 | 76 |
| Gateway to server | 1.3 | 6.7 | 98 |
| Server to server | 0.9 | 5.0 | 90 |
| Manager to gateway | 2.4 | **19** | 62 |
| A sync | 0.13 | 1.1 | 49 |

### The phases

Times are seconds. The limits count those bare medians, a round trip for each step that must follow another, and 168 MiB/s, which one tunnel carried in a smaller cluster. They leave out CPU.

| phase | limit, and how it is counted | half | 90% | last | why the last were last |
| --- | --- | --- | --- | --- | --- |
| Nodes healthy, from the first one's start | 3.3: by then the managers had started and had a leader | 3.9 | 4.1 | 4.3 | No tail. |
| 364 thin volumes of 25 TiB, from the same | 4.4: seven commits in turn, after that | 39.0 | 39.1 | 39.6 | All waited for the leader, which used 2.3 to 3.6 cores. |
| A load program's 75 volumes | 0.2: ten turns of three round trips | 66 | 71 | 74 | The leader again: 200 volumes a second at first, and 60 once the first clients filled its port. |
| Filling them | 1.8: 300 MiB through one tunnel | 37 | 49 to 66 | 118 | First writes wait for the log. The last began when the rest were already loading the fleet. |
| Connecting them | 0.05: ten round trips | 1.4 | 2.3 | 3.7 | Not traced. |
| Stopping, and reading back | 1: 166 MiB through one tunnel | 6.5 | 8.0 | 13.3 | Not traced. The last one's host took little. |

Our first try made the thin volumes and 1,440 others at once. **Every load program then failed,** and so did 60 commands for thin volumes, though those took effect. They ran out of their 15 s. Most errors blamed a change of leader, or a manager that might be revoked, though the leader never changed.
The rows above are from a second try, with the programs started over 18 s.

### Requests

A request's time counts from when it was due. The last column is the longest wait once sent, on the median, the 90th and the worst of the load machines.

| 4 KiB; faults of 4 s | IOPS | typical, ms | slowest 1%, s | longest once sent, s | load machines back at 90% of their rate: half, 90%, last, s |
| --- | --- | --- | --- | --- | --- |
| **The limit** | 847,500 | 11 for a read, 22 for a write | 0.2 | the pauses, and 42 ms | at once |
| No fault | 774,000 | 123 | 63 | 7.8, 13, 16 | |
| A server cut from the gateways | 807,000 | 135 | 74 | 5.7, 13, 15 | no dip |
| A server killed | 780,000 | 139 | 75 | 6.0, 12, 14 | no dip |
| A server paused | 813,000 | 146 | 83 | 6.8, 16, 20 | no dip |
| A rack of 20 isolated | 703,000 | 168 | 87 | 6.3, 15, 17 | 1, 4, 7 |
| Its return | 823,000 | 139 | 90 | 8.3, 15, 25 | |
| A rack killed | 683,000 | 212 | 93 | 6.9, 9.7, 19 | 2, 9, 17 |
| Its return | 760,000 | 222 | 98 | 11, 22, 40 | |
| No fault, half of the clients, backlogs draining | 496,000 | 76 | 140 | 3.9, 9.5, 22 | |

A read's limit is two round trips. A write's is three, a sync, and 5 ms for managers that are not loaded. The slowest 1% has one slow round trip in each of two.

**The backlogs hide the faults' own stalls,** so this run gives no figure for those. A fifth of all requests were over 1 s late with no fault.

- The killed rack was marked down between 0.9 and 2.6 s after its death.
- **The paused server and the isolated rack were never marked down** in their 4 s. Only quick drops served them, unit by unit, and the paused server's went on for 3.5 s. We did not find out why.
- **Editing clients hung 29 times,** with no answer for a minute, and dropped their connections. Those gave the run's only errors, 464.

#### Inside the nodes

These are [the nodes' own traces](where-a-requests-time-goes.md) in 15 s with no fault, in ms. They begin when a gateway has read the request.

| at the gateways | in all | its queue | managers | network | server | a secondary's word | reply |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Reads, the middle half | 62 | 3 | 5 | 26 | 20 | 7 | 1 |
| Reads, the slowest 1% | 1,476 | 305 | 26 | 302 | 762 | 36 | 45 |
| Writes, the middle half | 145 | 18 | 27 | 26 | 72 | | 2 |
| Writes, the slowest 1% | 5,540 | 4,321 | 16 | 47 | 1,153 | | 3 |

| at the servers | in all | its queue | disk | other copies | managers |
| --- | --- | --- | --- | --- | --- |
| Reads, the middle half | 11 | 0.5 | 0.07 | 1.5 | **9** |
| Reads, the slowest 1% | 1,006 | 965 | 0.06 | 14 | 27 |
| Writes, the middle half | 64 | 4 | 7 | 20 | **34** |
| Writes, the slowest 1% | 2,153 | 256 | 647 | 1,227 | 22 |

So a typical write spent about 40% of its time on the managers, 30% on the network and its other copy, 15% in queues, and 5% on its own disk.

### The machines

Each figure is the median machine's share of its cores, with the 90th in brackets. Sending is the node's system time, interrupts and the tunnel. The rest is kernel threads and our probe.

| | computing | sending | the rest | stolen | idle | disk busy | cores that the node waited for |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Servers | 11% (15) | 25% (29) | 12% | 13% (44) | 40% | 57% (76) | 0.9 (1.5) |
| Gateways | 16% (20) | 26% (30) | 9% | 10% (41) | 40% | | 0.5 (0.7) |
| Managers, the middle one and the most | 16% (23) | 22% (23) | 7% | 15% (20) | 40% | 3% | 1.9 (2.1) |

Idle here is waiting for another machine. A gateway took 125 µs of CPU for a request and its tunnel 78 more. A fifth of one gateway's profile was reviewing its backlog.
In one sample of the clients' connections, 45 ends were backing off, and none more than twice.

### Why the last were last

1. **More work.** The median server had 1,990 requests a second, and the busiest 14,650. Two of the three slowest had 7,400 and 11,100, on hosts that took at most 0.3 cores. The third had only 30, and waited for its partners.
   Their windows then held requests at the gateways, which is most of the slowest writes. [Placement did that](spreading-new-volumes.md), and is mended.
2. **Waiting for the managers.** The leader's tunnel was 0.88 busy, with 81,000 packets a second. Servers made 13,200 rounds a second, and gateways 3,700. Servers should make none:
   one late round left a unit's rounds with its server for 5 s, or for good if the unit was busy. b704bac5 mends that.
3. **Slower machines.** The three slowest gateways lost 2.2 to 2.7 cores to their hosts, and served under half of their load. They were called `slow`, but a plain NBD client cannot leave its gateway.
4. **Large requests starved.** Hiccups made the scheduler hold heavy clients back for the sake of light ones that they did not delay. a578e8d9 and a2298a8f address that.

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

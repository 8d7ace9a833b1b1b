# Figures up to b302a5a5

The manual's performance page had gathered the figures of ten commits, and a reader could not tell which were current. It now has one commit's.
This is the page as it stood at b302a5a5, with the comparisons between releases, with Ceph, and on separate machines. Nothing was measured again.

Each section names the commit that it measured. The machines were virtual, with 32 AMD EPYC cores, 125 GiB and ext4 on one virtio disk.
Settings were the defaults, with TLS between nodes.

In the sections that measure 54d7575 or its forerunners, "the last release" is b0dc396.

## What the fixes since 54d7575 cost

Three alternating runs of each build, on a default lab. A rate is that of a load of 5 s.

| | 54d7575 | 978b828 |
| --- | --- | --- |
| 4 KiB writes a second | 21,900; 23,100; 25,900 | 19,100; 19,600; 19,900 |
| 4 KiB reads a second | 61,800; 65,000; 68,100 | 57,000; 60,300; 61,100 |
| Editing, in MiB/s | 1,824; 1,832; 2,065 | 907; 1,814; 1,857 |
| Stall with no fault, in ms | 10; 13; 40 | 9; 15; 24 |
| At a cut link | 13; 24; 43 | 17; 19; 20 |
| When a server is killed | 33; 43; 50 | 35; 37; 41 |
| When a server is isolated | 62; 81; 86 | 59; 64; 66 |
| At half of the peak load, with no fault | 55; 69; 256 | 109; 117; 321 |
| The same at a cut link | 74; 104; 316 | 62; 110; 443 |
| CPU seconds for all of it | 319; 340; 345 | 302; 340; 343 |

Such short runs vary. The host kept the new build's cores waiting for 6 to 27 s in each run, and the old one's for 0 to 11 s.
On other days, `44771a8` made 16% fewer small writes than 54d7575, and `4e5e6c9` 5% fewer.

```sh
causeway bench load --gateways ... --mix small --reads 0 --duration 5s --check light   # and --reads 1, and --mix editing
causeway bench cuts --scratch /dev/shm --size 48MiB --iops 925 --trials 1 --rows control,link,server-killed,server-isolated   # and --iops 4700
```

## Stalls

A stall is the longest that any request waited from when it was due, from a fault's start until nothing is left of it. Every answer is checked.
`causeway bench cuts` measures it, and `--against OLD` plays each trial on another build too. Bold figures miss their target.

### Twelve nodes

Each trial has a new lab of 3 managers, 6 servers and 3 gateways on 4 cores, in a tmpfs. Eight labs run at once. The load is 925 requests and 100 MiB a second:
94% are of 4 KiB, and the rest of up to 4 MiB. `dc0f76d` and the last release, `b0dc396`, took turns, with 4 trials of each fault. The median is the higher of the middle two, and ranges span a row's faults.

```sh
causeway bench cuts --scratch /dev/shm --size 48MiB --iops 925 --trials 4 --against OLD
```

| fault | median ms | worst ms | the last release: median, worst | target: median, worst |
| --- | --- | --- | --- | --- |
| None | 15 | 17 | 22, 23 | |
| A link, a gateway or many of both cut; two servers cut apart | 16–21 | 21–26 | 38–58, 40–59 | 25, 40 |
| A server cut from every gateway | **29** | 32 | 41, 41 | 25, 40 |
| One-way cuts, 1% loss, large packets dropped, resets | 12–18 | 14–24 | 22–68, 24–83 | 25, 40 |
| 10% loss | **30** | **197** | 70, 81 | 25, 40 |
| 50% loss | **31** | 34 | 57, 64 | 25, 40 |
| Links that flap every 0.2 or 2 s | 20 | 20 | 48–49, 51–53 | 25, 40 |
| A gateway cut from every server | 16 | 18 | 61, 67 | 40, 80 |
| A gateway lost, under `attach` | 20–25 | 23–29 | 74–113, 83–121 | 40, 80 |
| A storm of flapping links, also with the leader lost | 19–27 | 23–29 | 46–51, 47–73 | 60, 100 |
| The leader, or all managers, lost | 14–16 | 16–24 | 16–24, 20–39 | as with none |
| A server or a rack killed; a server stopped | 29–38 | 31–42 | 326–479, 335–511 | 100, 200 |
| A server or a rack isolated | 73–82 | 74–109 | 330–360, 373–642 | 100, 200 |
| A server deaf | 96 | 156 | 890, 964 | 100, 200 |
| A server or a rack paused | **328–343** | **352–381** | 327–331, 333–339 | 100, 200 |
| A server lost just after congestion; the worst is a pause | 73 | **326** | 1,188, 1,326 | 100, 200 |
| A rack isolated just after another server's pause | 72 | 76 | 5,232, 5,354 | 100, 200 |
| A rack's return; a drain | 11–22 | 13–29 | 18–28, 18–35 | as with none, 60 |
| A server and the leader lost | 247 | 320 | 820, 823 | 500, 1,000 |
| A disk held to 50 operations a second | 302 | 324 | 2,971, 3,377 | 600 |
| A server's link throttled to 10 MiB/s | 304 | **1,398** | 10,001, 11,703 | 600 |

No request failed, no answer was wrong, and no healthy node was marked `down`. Slow servers were named in 2.4 to 4.6 s. A paused process gets 280 ms on purpose:
a [shorter wait](deaths.md) doubles the time that brief pauses leave units on one copy.

That load is a tenth of the lab's peak. The targets were set for half of it, 4,700 requests and 510 MiB a second, where the load itself stalls clients for longer than they allow:

| fault, at half of the peak | median ms | worst ms | the last release: median, worst |
| --- | --- | --- | --- |
| None | 66 | 66 | 57, 77 |
| A link, a server, a gateway or many of both cut | **44–86** | **82–132** | 71–104, 77–182 |
| 10% loss | **62** | **62** | 92, 113 |
| A gateway isolated, under `attach` | 44 | 55 | 193, 254 |

A slow disk also sets a floor. With the eight labs on one virtual disk, where a sync often took over 20 ms, `1fde9c8` stalled for 53 ms with no fault, and for 47 to 65 at a cut.

### 400 servers and 120 gateways

These are 523 processes on 24 cores of one machine, in a tmpfs, with 10,080 units and 4,800 requests of 4 KiB a second. Each of three labs of `d0b1905` played every fault once:

```sh
causeway bench cuts --racks 20 --servers 400 --gateways 120 --labs 1 --reuse --small --iops 4800 --units 84 --size 84MiB --trials 3 --scratch /dev/shm \
  --rows control,link,server-briefly,gateway-cut-off,server-isolated,server-killed,many-to-many,rack-isolated,storm,storm-leader-paused,storm-leader-killed
```

| fault | longest stall in each lab, ms | target |
| --- | --- | --- |
| None | 7, 8, 8 | |
| One link cut, which may carry no request | 12, 14, 7 | 60 |
| A server cut from every gateway | 20, 16, 17 | 60 |
| 100 servers cut from 30 gateways | 47, 49, 41 | 60 |
| A gateway cut from every server | 46, 41, 42 | 80 |
| 10,000 links flapping | 64, 52, 79 | 100 |
| The same, with the leader killed and started again | 76, 88, 63 | 100 |
| The same, with the leader paused | **144, 145**, 82 | 100 |
| A server isolated | 84, 83, 82 | 200 |
| A server killed | 60, 71, 41 | 200 |
| A rack of 20 isolated | 181, 198, 184 | 250 |
| That rack's return | **107, 129**, 49 | 60 |

No request failed, no answer was wrong, and no healthy node was marked `down`. The paused leader's longest stall came as it resumed. With the last release, on 32 cores, the rack stalled clients
for 4 to 15 s, and 3 to 14 healthy nodes were marked `down` each time. A cluster is back to normal 15 to 42 s after a wide fault ends. Creating a volume takes 74 to 138 ms.

## Throughput

These figures compare this build with the last release, `b0dc396`, on a virtual machine with 32 AMD EPYC cores and no other work. Each lab has 3 managers, 6 servers and 3 gateways,
and three filled, owned volumes of 1 GiB. The builds took turns, except where we say otherwise. Each figure is the median of three runs, with their range. Bold figures miss their target.

`SECONDS_EACH=5 scripts/fio-loads.sh video ./causeway` gives the first table, which is of `dc0f76d`, in runs of 5 s. A core is a CPU second of any node. Large requests are sequential, at depth 8 on each volume,
and 4 KiB requests are random, at depth 32. For reads from disk, the data is dropped from the page cache several times a second. A range enters the cache at its second read, and those reads are not timed.

| load | in all | for each core | the last release, for each core | ratio | target |
| --- | --- | --- | --- | --- | --- |
| 256 KiB reads from disk, MiB/s | 1,478 (1,455–1,505) | 410 (402–414) | 276 (276–285) | **1.49** | 2 |
| 1 MiB reads from disk | 2,083 (1,948–2,113) | 521 (482–528) | 363 (337–365) | **1.44** | 2 |
| 4 MiB reads from disk | 2,623 (2,545–2,668) | 503 (492–505) | 323 (315–350) | **1.56** | 2 |
| 1 MiB reads from cache | 2,596 (2,496–2,676) | 475 (405–487) | 442 (422–449) | **1.07** | 1.3 |
| 1 MiB writes | 1,030 (947–1,043) | 266 (265–284) | 223 (217–231) | **1.19** | 1.4 |
| 4 KiB reads from disk, a second | 76,904 (72,992–79,980) | 12,037 (11,240–12,729) | 7,305 (7,284–7,511) | **1.65** | 2 |
| 4 KiB reads from cache | 103,684 (96,752–106,850) | 22,897 (20,232–23,946) | 26,036 (23,909–26,373) | **0.88** | 1 |
| 4 KiB writes | 23,790 (23,510–25,065) | 5,124 (4,952–5,373) | 5,542 (5,517–5,728) | **0.92** | 1 |

A server keeps the checksums of 64 GiB in memory. Where each 1 MiB read had to fetch its own, as in an archive, the ratio was 1.3, on earlier code and three busy cores.

The first row below is from fio too. The rest are from `causeway bench video`, which checks every answer. The two streams ran for 5 s, and the others for 10 s.
One stream reads one unit in requests of 1 MiB, at depth 16. The editing mix is 2,500 requests a second on each gateway, of which 6% are large.
A quiet volume makes 500 reads of 4 KiB a second, on the same gateway as a hot stream of 1 MiB requests at depth 32.
A film reads 24 frames of 4 MiB a second from disk, and each build plays as many films as fill 70% of its own peak. A frame is late if it takes over 1/24 s.
The films have only two runs of this build, and both are given. The last release played its films earlier, in turn with `6e34786`, on another machine of the same kind.

| load | commit | measured | the last release | target |
| --- | --- | --- | --- | --- |
| One stream, MiB/s | `dc0f76d` | **2,164** (1,894–2,223) | 1,298 (1,207–1,411) | twice |
| One stream through `attach` | `dc0f76d` | **1,816** (1,616–1,851) | 954 (854–984) | twice |
| The editing mix, MiB/s for each core | `6e34786` | 199 (190–208) | 199 (176–206) | no loss |
| Its p99, ms | `6e34786` | 13 (12–14) | 16 (15–23) | |
| A quiet volume's p99 beside hot reads, ms | `6e34786` | **6.1** (5.6–6.5) | 13 (13–14) | 5 |
| Those reads, as % of their speed alone | `6e34786` | 111 (111–116) | 105 (98–105) | 90 |
| A quiet volume's p99 beside hot writes, ms | `6e34786` | **11** in each run | 14 (13–15) | 8 |
| Those writes, as % of their speed alone | `6e34786` | 106 (99–107) | 101 (100–106) | 90 |
| Films played | `dc0f76d` | 16 and 19 | 12 (11–12) | |
| Their late frames | `dc0f76d` | **0.05% and 0.02%** | 0.8% (0.8–1.0) | none |
| Their slowest frame, ms | `dc0f76d` | 41.6 and **42.3** | 77 (76–99) | 42 |
| Films played through a cut of one link | `dc0f76d` | 16 and 19 | 13 in each run | |
| Their late frames | `dc0f76d` | **0.2% and 0.5%** | 1.9% (1.2–2.1) | none |
| Their slowest frame, ms | `dc0f76d` | **56 and 80** | 85 (73–86) | 42 |

A gateway or `attach` that reads more than 400 MiB a second from one node opens a second connection to it. For more than 1 GiB a second through `attach`,
the workstation needs `net.core.wmem_max` of at least 2 MiB.

Overwrites of 256 KiB are [written twice](../../docs/disk-format.md#writes), and so are slower than large ones.
Overloaded by 120 gateways, a server with the default `memory` of 512 MiB peaked at 420 to 490 MiB under large writes, and at **750 to 780** under large reads.
On earlier code, 16,000 requests or 1 GiB at once on each gateway gave no errors, waits of up to 6.1 s, and gateways of 1.2 GiB.

The comparison with Ceph was measured on `56209a6`, before the last release, and has not been repeated. `SECONDS_EACH=3 scripts/fio-loads.sh lab ./causeway` runs fio over NBD at the depths
of the first table, on data that fits in memory. The mix is 70% reads. Ceph is Debian's 16.2.15, with 6 OSDs, two copies, qemu-nbd and no encryption; a current release may be faster.
These are medians of three runs on the EPYC; the [journal](cpu-per-request.md#against-ceph-and-nbdkit) has their ranges, and latencies.

| for each core | `56209a6` | Ceph | ratio | ratio on a Xeon | target |
| --- | --- | --- | --- | --- | --- |
| 4 KiB reads a second | 25,200 | 2,458 | 10.3 | 11.0 | 10 |
| 4 KiB writes | 5,307 | 545 | **9.7** | 11.9 | 10 |
| 4 KiB mix | 9,026 | 1,147 | **7.9** | **9.3** | 10 |
| 1 MiB reads, MiB/s | 390 | 268 | **1.5** | **1.7** | 2 |
| 1 MiB writes | 193 | 134 | **1.4** | **1.7** | 2 |

## Rebuilds

These are three runs each of `b0dc396`, or shortly before it, on a machine that had other work. A lab in a tmpfs was throttled to 100 MiB/s, and fio loaded another volume.

| the other volume | rebuild, MiB/s | its client, MiB/s |
| --- | --- | --- |
| is idle | 92–96 | |
| reads or writes flat out | 23–26 | 73–76 |
| has 64 requests of 4 KiB under way | 37–38 | 47–50 |

With all 400,000 units on each of two servers, and two cores, a restore served after 42 s and had two copies of everything after 267 s. The primary needed 5 GB.

Sparse data rebuilds at 17,700 to 20,600 chunks a second on the disk. Moves of units with two copies use 78 to 82% of the spare bandwidth (target 70%),
and raise clients' p99 by 1.2 to 1.6 times (target under 2): `causeway bench fleet --parts moves,moves-4k --data 2GiB`.

## Fleet

`causeway bench fleet` takes about an hour, and runs 400 servers, 120 gateways and 3 managers as processes on the one machine.
These figures are of `4652ec0`, before `b0dc396`, and have not been retaken.

| figure | measured | target |
| --- | --- | --- |
| Start-up | 25 s | 60 s |
| At rest, with 2.4 PB in 100,000 units | 3.4 cores, 16.2 GiB | 4, 24 |
| Connecting 9,000 clients | 0.91 s | 30 s |
| With 24,055 links flapping: messages to a manager | 1,775 a second | 2,000 |
| In that storm: verdict on an unrelated fault | **3.3 s** | 3 s |
| In that storm: verdicts against healthy nodes | **2** | 0 |

## Separate machines

Each virtual machine ran one node, with round trips of 2 to 5 ms. Their network is tunnelled through their own cores, which takes more CPU than the nodes do, and their speeds vary by up to a factor of 2.
`causeway bench load` offered checked 4 KiB requests, 70% of them reads, with one volume for each client. The [journal](fleet-on-separate-machines.md) has the method and the other runs.

### 40 servers and 12 gateways

900 clients made 36,000 requests a second, on 61 machines of 2 cores. `d0b1905` and the last release took turns. A cell gives the longest stall in each of three runs, in ms.
The target is within 50 ms of the same run with no fault, or 200 ms for a death.

| fault | `d0b1905` | the last release |
| --- | --- | --- |
| None | 96, 70, 92 | 85, 65, 69 |
| One link cut | 64, 77, 86 | 91, 102, 79 |
| A server cut from every gateway | 68, 93, 87 | 120, 152, 150 |
| A gateway cut from every server | 88, 99, 101 | 246, 146, 178 |
| 10 servers cut from 3 gateways | 130, 92, 91 | 332, 274, 250 |
| 224 links flapping | **163, 176**, 120 | 605, 732, 674 |
| The leader killed and started again | 112, 78, 67 | 133, 130, 107 |
| A server killed and started again | 102, 107, 102 | 365, 349, 329 |
| A server isolated, and its return | 121, 108, 153 | 401, 342, 339 |
| A rack of 5 isolated | 196, 233, 264 | 959, 606, 785 |
| That rack's return | **187**, 118, 128 | 799, 432, 469 |
| A disk held to 50 operations a second: for 10 s, and in the third run for the last 2 s | **335, 559, 574** | 398, 6,919, 1,734 |

No request failed, and no answer was wrong. In the third run both builds marked the server with the slow disk `down`, this one for 2 s. No other running node was blamed.
On these machines, power losses of a server, of all servers, of all managers and of everything lost no acknowledged write.

### The whole fleet

**The whole fleet misses the goal by far on these machines, with or without a fault.** `dc0f76d` ran once on 583 of them: 400 servers of 3 cores, 120 gateways of 5, 3 managers and 60 for load.
Three of those began before any server had joined, and gave up. The other 57 ran 8,550 clients, offered 855,000 requests a second, and were served 828,000.

The faults were a server, a gateway and 100 servers from 30 gateways cut, a server killed, a rack of 20 isolated, the leader killed, and 9,800 links flapping.
Each got its verdict, no healthy node was blamed, and no answer was wrong.

| of 109 million requests, those that took over | 0.1 s | 0.25 s | 1 s | 10 s |
| --- | --- | --- | --- | --- |
| Inside a gateway, from its metrics | 179,727 | 101,767 | 40 | none |
| At the client, from when they were due | 28 million | 15 million | 6 million | 1 million |

The longest wait at a client was **93 s**, and 8 connections hung until their clients closed them, which failed 512 requests. So most of the time went before a gateway took the request in.
The worst clients were behind gateways that retransmitted 200 segments a second, and whose hosts took CPU from them. The cause is not proven.
A release before `b0dc396` served 899,875 requests a second on as many machines, with a longest stall of 14.9 s.

At this load a server used 0.38 cores and 54 MiB, and a gateway 0.68 cores and 81 MiB.

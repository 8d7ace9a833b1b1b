# Figures up to 599d1b62

The performance page had again gathered the figures of many commits. It now has [one commit's](../../docs/performance.md), and a headline for each thing that was not timed again.
These are the tables that it lost. "This release" means various builds between b302a5a5 and 599d1b62.

Taking turns did not cancel the host's noise in the runs that replaced them. Its stolen time fell from each run to the next, and b302a5a5 went first in each pair, so every pair favours the new build. Next time, swap the order in every other pair.

The figures for reads, stripes, size and overload are of this release. Unless a section says otherwise, the rest are of `dc0f76d`, which has the code of release 54d7575. Release b302a5a5 then cost about 15% of small writes and 7% of small reads.
The [journal](figures-up-to-b302a5a5.md) has that run, other commits, rebuilds and a comparison with Ceph.

The machine was virtual, with 32 AMD EPYC cores, 125 GiB and ext4 on one virtio disk. A lab has 3 managers, 6 servers and 3 gateways, with default settings.
Bold figures miss their target.

## Stalls

A stall is the longest that any request waited, from when it was due. Each fault had 4 trials, each in a new lab on 4 cores, in a tmpfs.
The load is 925 requests and 100 MiB a second, a tenth of the lab's peak. No request failed, and no answer was wrong.

```sh
causeway bench cuts --scratch /dev/shm --size 48MiB --iops 925 --trials 4   # --against OLD compares two builds
```

| fault | median ms | worst ms | target: median, worst |
|---|---|---|---|
| None | 15 | 17 | |
| A link, a gateway or many of both cut | 16–21 | 21–26 | 25, 40 |
| A server cut from every gateway | **29** | 32 | 25, 40 |
| One-way cuts, 1% loss, large packets dropped, resets, flaps | 12–20 | 14–24 | 25, 40 |
| 10% or 50% loss | **30–31** | 34–**197** | 25, 40 |
| A gateway lost, under `attach` | 20–25 | 23–29 | 40, 80 |
| A storm of flapping links | 19–27 | 23–29 | 60, 100 |
| The leader, or all managers, lost | 14–16 | 16–24 | as with none |
| A server or rack killed | 29–38 | 31–42 | 100, 200 |
| A server or rack isolated | 73–82 | 74–109 | 100, 200 |
| A server or rack paused | **328–343** | **352–381** | 100, 200 |
| A server and the leader lost | 247 | 320 | 500, 1,000 |
| A disk held to 50 operations a second | 302 | 324 | 600 |
| A server's link held to 10 MiB/s | 304 | **1,398** | 600 |
| None, at half of the peak (`--iops 4700`) | 66 | 66 | |
| Cuts at that load | **44–86** | **82–132** | 25, 40 |

Three copies are not offered yet. With `--copies 3 --iops 6000`, `defcbcf5` had six trials of each fault, on 16 cores of an AMD EPYC. Its host was busy during three. The [journal](three-copies-timed.md) has each trial.

| fault, with three copies | median ms | worst, on a quiet host | on a busy one | target: median, worst |
|---|---|---|---|---|
| None | 38 | 37 | 92 | |
| A server killed, isolated or deaf | **47–60** | 49–66 | **91–167** | 42, 80 |
| A server or rack paused | 50–**61** | 56–62 | 83–**108** | 60, 100 |
| A hung disk | **64** | 65 | 92 | 60, 100 |
| A port held to 4 to 25 MiB/s | **75** | 94 | 94 | 60, 100 |
| Two servers killed or isolated, together or in turn | 94 | 161 | 205 | 150, 300 |
| Two paused, which needs the evidence for one copy | **399** | **400** | **473** | 150, 300 |
| A server and the leader | 257 | 268 | 287 | as with two |
| A rack of 20 killed; isolated. One trial, at 400 × 120 on 32 cores | | | **2,193; 2,426** | 120, 200 |

### Reads

`causeway bench cuts --reads --labs 2 --size 48MiB --trials 3` reads from disk, beside a film of 4 MiB frames. On 16 cores of an AMD EPYC, at half
of peak load, none of 5,382 frames was late. Times are in ms. A read of blocks that are being written waits as that write does, and is left out.

| fault | longest read: median, worst | p99.9 | longest write: median, worst | writes done in the worst second |
| --- | --- | --- | --- | --- |
| None | 28, 30 | 21 | 42, 60 | 98% |
| A link cut | 33, 42 | 23 | 50, 56 | 98% |
| A server killed | 34, 46 | 25 | 40, 53 | 98% |
| Isolated | 32, 32 | 23 | 63, 72 | 98% |
| Paused | 32, 38 | 22 | 329, 337 | 85% |
| Stuttering for 100 ms | 30, 35 | 24 | 132, 144 | 94% |
| A rack paused | 34, 36 | 25 | 329, 330 | 78% |
| A hung disk | 29, 37 | 22 | 520, 523 | 85% |
| A port at a tenth of its load | 32, 35 | 21 | 335, 337 | 88% |

## Throughput

These figures are of this release, on four cores of a busy Xeon with AVX-512. Each is the median of five runs of fio, on three volumes of 256 MiB. A core is a CPU second of a server or gateway.
Large requests are sequential, at depth 8 on each volume; small ones are random, at depth 32. Vitastor 3.2.3 had encryption, checksums and two synced copies, behind its NBD server.
The [journal](work-for-each-core.md) has the ranges.

```sh
causeway bench video --against ./causeway-old   # the same loads, with every answer checked
```

| load | in all | for each core | to b302a5a5 | target | to Vitastor | target |
|---|---|---|---|---|---|---|
| 4 MiB reads from disk, MiB/s | 1,656 | 795 | **1.42** | 1.8 | **1.26** | 1.5 |
| 1 MiB reads from disk | 1,231 | 792 | **1.37** | 1.8 | **1.26** | 1.5 |
| 256 KiB reads from disk | 1,356 | 669 | **1.30** | 1.7 | **1.09** | 1.3 |
| 1 MiB writes | 684 | 381 | **1.49** | 2.1 | **1.24** | 1.6 |
| 256 KiB overwrites | 540 | 302 | **1.77** | 3 | **0.84** | 1.5 |
| 4 KiB reads from disk, a second | 42,600 | 15,300 | **1.07** | 1.4 | **0.57** | 1.1 |
| 4 KiB writes | 18,400 | 7,400 | **0.96** | 1.4 | **0.91** | 2 |
| 4 KiB, 70% reads, sparse | 3,000 | 2,770 | **1.01** | 1.5 | 0.75 | |

A later build, on a quiet EPYC without AVX-512, did 2.15 times b302a5a5's work for each core on overwrites, and 1.27, 1.13 and 1.25 times on the last three loads. Its cached reads of 4 KiB were level.

On the EPYC, one stream of 1 MiB reads got 2,164 MiB/s, and 1,816 through `attach`.
In two runs, 16 and 19 films each read 24 frames of 4 MiB a second. **0.05% and 0.02%** of frames were late, and **0.2% and 0.5%** through a cut of one link.

For more than 1 GiB a second through `attach`, the workstation needs `net.core.wmem_max` of at least 2 MiB.

With twelve servers on ports of 10 MiB/s, a [striped](../../docs/operations.md#stripes) volume gives one reader 84 MiB/s, ten readers of one clip 77, and a writer 55. Without stripes each gets 10.
These are the worst of three runs of `scripts/stripes.py ./causeway`, on 6 cores of an AMD EPYC. In the simulation, a paused server stalls about five times as many striped streams, for no longer.

## iSCSI

These are [later figures](iscsi.md#stalls-through-attach), from three cores of a busy Xeon. An emulated guest's open-iscsi, through `attach`, stalled for 170 to 210 ms with no fault.
It stalled for 200 to 880 ms through cuts, 190 to 370 with a gateway paused, and 170 to 480 with one killed.

```sh
go test -v -tags guest ./internal/testbed/guest -run ISCSIThroughAttach
```

| a gateway's CPU µs a request, under `qemu-img bench` | NBD | iSCSI |
|---|---|---|
| 4 KiB reads; writes | 18–23; 24–25 | 17–20; 16–19 |
| 1 MiB reads; writes | 485–610; 825–1,075 | 475–575; 810–1,110 |

## Overload

Clients that take all they can get give way to those with slack, and share the rest. `causeway bench overload` caps the servers' ports at 40 to 80 MiB/s, plays streams at a third of that, and adds a flood.
These are three seeds of `898eb64e`, for 8 s in a tmpfs, on five cores of a busy Intel Xeon. The [journal](yielding-to-streams.md) has harder floods.

| figure | measured | target |
|---|---|---|
| Streams' lateness | 67–132 ms | 150 ms |
| The flood's share of the rest | **57–93%** | 85% |
| Recovery after the flood | 0 s | 2 s |

## Size

This is one run of `causeway bench fleet --parts growth --servers 48 --disks 4 --racks 6 --gateways 6`, on five cores of a busy Xeon.
With 1,600 servers and 120 gateways, only the commands have been [tried](ten-petabytes.md), in virtual time.

| default volumes | 2,250 (2.5 PB) | 9,000 (10 PB) | target |
|---|---|---|---|
| Creating 2 TB; deleting it: median ms | 60; 20 | **116**; 27 | 100 |
| A server's death: stall in ms | 63 | **221** | 200 |
| A manager's memory, MiB; a gateway's start, s | 174; 0.7 | 493; 2.3 | |

## Rebuilds

`causeway bench fleet --parts rebuild,rack` is a scale model of 24 servers with 12 TB and 25 Gb/s each, and disks that keep up. In one run, on four shared cores, a server was rebuilt in 7 minutes
and a rack of three in 33, while editors' p99 rose 1.8 times. **A rack of 20 is not measured:** a model of 100 servers [stalls its clients, for no known cause](copies-below-clients.md#not-shown).

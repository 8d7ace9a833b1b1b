# Figures up to 72b691c5

The manual had these before [it had figures beside dae66154](../../docs/performance.md).

The figures are of `72b691c5`, unless another build is named. Apart from the release ca46262b, the commits that this page names are not in this repository. `72b691c5` took three turns with release ca46262b, on a virtual machine with 32 AMD EPYC cores without AVX-512.
Each used its own `bench`, on labs of 3 managers, 6 servers and 3 gateways with default settings. No request failed, and no answer was wrong. Cells list the turns in order, and bold figures miss their target.

The host stole at most 2.0 CPU seconds in a turn. On a far busier host, both builds stall for seconds. The journal has [earlier builds' figures](figures-up-to-95aa1a47.md), also for rebuilds, stripes and iSCSI.

## Costs that the figures lack

Every figure on this page predates these fixes.

| fix | cost |
|---|---|
| [A primary stores a write only once its secondary has it](both-disks-sync-at-once.md) | A lone write takes up to 0.2 ms more, and saturated small writes are about 15% fewer. Beside a deputy, a small write takes one more sync, or about 20 ms more if that is less. |
| [A large body's key depends on the body](keys-from-the-processor.md) | A link takes 1.19 times the CPU at 1 MiB, and 1.25 times at 32 KiB. |
| [Readers of a volume with no owner ask the managers](informed-clients.md#readers-ask-again) | They lose a gain of 30 to 46% in small reads for each core. |
| [Reads poll the gateways while the managers are late](polling-the-gateways.md) | Reads stall once for 200 ms if a gateway is silent too. |
| [A copy returns through its deputy's log](returning-through-the-log.md) | A return under heavy writes took 2.8 to 4.4 s in place of 0.3, and writers that outrun the copy get half of its speed. |
| [A flush is no longer taken for a queue](../bugs/overload/a-small-writer-starved-a-large-one.md) | On slow disks, a small writer beside a large one makes 20 to 23 writes a second, where it made 28. |
| [Managers write receipts to their disks](receipts-on-disk.md) | A lone write takes 0.1 to 0.3 ms more, and many take up to 15% more CPU. |
| [An owner's reads need a lease](informed-clients.md#a-release-waits-out-a-lease) | The first write after a release waits up to 2.4 s for a gateway that has just fallen silent. |
| [The catalogs list each new process of an `attach`'s socket](../bugs/restore/restore-forgot-a-sockets-processes.md) | Its first handshake took 16 ms in place of 13, and each server of the volume rewrites its catalog. |

## Stalls

A stall is the longest that any request waited, from when it was due. The target is one frame of film, 42 ms. Each fault had nine trials, in a tmpfs, on 8 cores.

```sh
causeway bench cuts --scratch /dev/shm --size 48MiB --labs 4 --trials 3 --iops 3000 --rows link,server-killed,server-isolated,server-paused
```

| fault | ca46262b: median, worst, ms | `72b691c5` |
|---|---|---|
| A link cut | 22, 37 | 18, 30 |
| A server killed | 32, 45 | 30, **45** |
| A server isolated | 68, 82 | 32, **107** |
| A server paused | 310, 322 | 32, **43** |

While the server was away, ca46262b put about 2,000 writes on one disk in each trial, and `72b691c5` none. [Hiccups and saturation](what-a-fault-costs-now.md) make stalls two to ten times as long.

With `--reads --labs 2 --trials 1`, the labs use a real disk and play a film. Here an overload ran beside them, on the same disk.

| longest wait, ms | reads: ca46262b | `72b691c5` | writes: ca46262b | `72b691c5` |
|---|---|---|---|---|
| A server killed | 90, 39, 28 | **97**, **54**, 29 | 415, 143, 99 | **66**, **169**, **77** |
| A server paused | 87, 39, 36 | 30, 30, 30 | 796, 317, 316 | **90**, **52**, **79** |

With `72b691c5`, none of the film's 1,016 frames was late. In `causeway bench roll`, the longest stalls of a rolling restart were 59, 60 and 55 ms, against ca46262b's 106, 104 and 105. That is with [one later fix](../bugs/links/a-roll-of-the-managers-stalled-writes.md), as `16d38ae7`.

### Separate machines

These turns were on [27 busy virtual machines](a-kill-among-machines.md#the-final-code), whose network is tunnelled through their own cores. The machines themselves paused for up to 78 ms, and their hosts took up to 2.5 of four cores. **There the stalls are no shorter than ca46262b's.**

| ms | ca46262b | `72b691c5` |
|---|---|---|
| The median request | 11.9, 11.2, 15.0 | 7.4, 7.9, 9.4 |
| A server killed: median, worst of nine | 98, 200 | **121**, **292** |
| A server paused, likewise | 372, 450 | **365**, **415** |
| A rack of three killed | 106, 130, 125 | **109**, **103**, **379** |
| Its return | 58, 53, 153 | **236**, **139**, **186** |

## Throughput

A core is a CPU second of any node. Large requests are sequential, and small ones random. The targets are for 256-bit [vectors](../../docs/performance.md#processors).

```sh
causeway bench io --size 256MiB --duration 3s --loads read-4k,write-4k,mix-4k,write-1m
causeway bench video --size 256MiB --duration 3s --runs 1 --rows disk-1m,disk-256k,stream
```

| load | for each core: ca46262b | `72b691c5` | ratio of medians | target | in all: `72b691c5` |
|---|---|---|---|---|---|
| 1 MiB reads from disk, MiB/s | 507, 473, 517 | 778, 748, 798 | **1.53** | 1.6 | 2,475, 2,372, 2,402 |
| 256 KiB reads from disk | 398, 359, 402 | 648, 646, 691 | 1.63 | 1.5 | 1,896, 1,685, 1,812 |
| 1 MiB writes | 294, 282, 318 | 418, 396, 418 | 1.42 | 1.35 | 1,313, 1,193, 1,273 |
| Cached 4 KiB reads, thousands a second | 8.0, 8.0, 8.2 | 25.8, 25.2, 28.1 | **3.2** | 3.5 | 118, 117, 124 |
| 4 KiB writes | 2.9, 2.8, 3.1 | 4.6, 4.3, 4.8 | 1.6 | 1.5 | 23, 20, 24 |
| A skewed mix of 4 KiB, 70% reads | 4.5, 4.6, 4.8 | 7.3, 6.9, 7.6 | **1.6** | 2.2 | 49, 47, 51 |

One cached stream reads **2,340 to 2,350** MiB/s, against a target of 2,860. For more than 1 GiB a second through `attach`, the workstation needs `net.core.wmem_max` of at least 2 MiB.
With `24cb1c81`, a gateway with TLS cost 1.3 to 1.4 times one without, and a read under 64 snapshots **two to three** times a plain one. [The journal](video-for-each-core.md) has those paths, and what limits each.

### Beside Vitastor 3.2.3

The two [took turns](video-for-each-core.md) on four cores of a very busy machine. A ratio is Causeway's work for each core over Vitastor's, and the second is of a repeat.

| load | CPU for each request, µs: Vitastor | `72b691c5` | ratio | target |
|---|---|---|---|---|
| 1 MiB reads | 2,698 | 1,584 | 1.72, 1.43 | 1.4 |
| 256 KiB reads | 732 | 865 | **0.85**, **1.03** | 1.2 |
| 1 MiB writes | 5,520 | 3,777 | 1.41 | 1.15 |
| The skewed mix | 140 | 370 | **0.38**, **0.58** | 1 |

## Overload

Clients that take all they can get give way to those with slack. In `causeway bench overload --rows flood`, on 8 cores, streams were **234**, **229** and 137 ms late, against a target of 150. With ca46262b they were 1,168, 165 and 126 ms late.
The flood got **65 to 74%** of the rest, against a target of 85.

## Size

`24cb1c81`, with the rule of `64db279c`, ran once on [383 virtual machines](where-the-time-goes.md), as 400 servers, 120 gateways and 9,000 clients with 10 PB of thin volumes. In 94 million requests none failed, and no answer was wrong.
The machines paused for up to 161 ms, and their hosts took up to 2.9 of four cores. A fault's figure is the longest wait of the median volume that it touched, in each of one or two trials. The managers' ports were the bottleneck.

| ms | 225,000 requests a second | 900,000 | target |
|---|---|---|---|
| The median request | **7.9** | **36** | 5.4 and 15 |
| The slowest in a thousand | **292** | **3,380** | 10 more |
| A server cut off from the gateways | 47, 90 | **275** | 42 more than the machines' pauses |
| A server killed | Not measured | **575** | The same |
| A server paused | **160**, **605** | **2,508** | The same |
| A rack isolated; killed | **1,465**; **588** | **2,243**; **1,423** | 100 more |
| The worst client | **2,700** | **29,000**, and **44,000** with video | 1,000 |

### A lost rack

`5ad3c88f`, with two later rules for links, played [the same fleet on one machine](a-fleet-against-its-targets.md), at 2,400 requests a second. In a like lab, ca46262b stalled for 2 to 5 s as a rack was isolated.

| a rack | its loss, ms; target 100 | its return; target 150 |
|---|---|---|
| Isolated | **169**, **118**, **116** | 83, **237**, 47 |
| Paused | **416**, **110** | 40, **1,027** |
| Killed | **995**, **490** | **4,899**, **1,447** |

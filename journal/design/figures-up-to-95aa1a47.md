# Figures up to 95aa1a47

The manual had these before [it had those of 72b691c5](figures-up-to-72b691c5.md).

`95aa1a47` and release ca46262b ran in turn, three times each, on a virtual machine with 32 AMD EPYC cores without AVX-512.
Each used its own `bench`, on labs of 3 managers, 6 servers and 3 gateways with default settings. Cells list the runs in order. Bold figures miss their target.

The host stole 2.4 to 3.0 CPU seconds in ca46262b's runs, and 5.5, 0.3 and 3.4 in the others. On a far busier host, [both builds stalled for seconds](figures-up-to-c37613af.md#a-first-try-at-95aa1a47).

## Stalls

A stall is the longest that any request waited, from when it was due. The target is one frame of film, 42 ms. Each run has one trial of each fault, in a tmpfs, on 8 cores. No request failed, and no answer was wrong.

```sh
causeway bench cuts --scratch /dev/shm --size 48MiB --labs 4 --trials 1 --iops 3000 --rows link,server-killed,server-isolated,server-paused
```

| fault | ca46262b, ms | `95aa1a47`, ms |
|---|---|---|
| A link cut | 21, 19, 18 | **118**, 15, 21 |
| A server killed | 84, 30, 35 | **96**, 36, **54** |
| A server isolated | 78, 72, 69 | **69**, **43**, **51** |
| A server paused | 320, 321, 309 | **67**, 37, 38 |

While the server was away, ca46262b put about 2,000 writes on one disk in each trial, and `95aa1a47` none. At half of peak load, a pause [cost a median of 31 ms, and **146** at worst](where-a-pauses-time-goes.md).

## Throughput

A core is a CPU second of any node. Large requests are sequential, and small ones random. The targets are for 256-bit [vectors](../../docs/performance.md#processors).

```sh
causeway bench io --size 256MiB --duration 2s --loads read-4k,write-4k,write-1m
causeway bench video --size 256MiB --duration 2s --runs 1 --rows disk-1m
```

| load | for each core: ca46262b | `95aa1a47` | ratio of medians | target | in all: `95aa1a47` |
|---|---|---|---|---|---|
| 1 MiB reads from disk, MiB/s | 480, 460, 499 | 753, 770, 706 | **1.57** | 1.6 | 2,374, 2,282, 2,296 |
| 1 MiB writes | 269, 269, 270 | 368, 380, 383 | 1.41 | 1.35 | 1,196, 1,185, 1,123 |
| Cached 4 KiB reads, thousands a second | 7.6, 7.2, 7.7 | 24.8, 26.5, 25.0 | **3.3** | 3.5 | 115, 120, 115 |
| 4 KiB writes | 2.6, 2.6, 2.6 | 4.6, 4.8, 4.5 | 1.7 | 1.5 | 22, 23, 22 |

For more than 1 GiB a second through `attach`, the workstation needs `net.core.wmem_max` of at least 2 MiB.

## Not timed again

These are of earlier builds. "By" names the commit that recorded a figure. The journal has [fuller tables](figures-up-to-599d1b62.md), and [earlier releases beside Ceph](figures-up-to-b302a5a5.md).

### Reads

Reads are [hedged](hedged-reads.md), unless their blocks are being written. At `0eabe2fe`, [two trials](reads-beside-stalled-writes.md) of `causeway bench cuts --reads` at half of peak load gave a longest read of 28 to 42 ms with a server killed, isolated or paused.
**The median's target of 30 is missed even with no fault.** Of a film's 1,092 frames of 4 MiB, **one was late**. In cuts during which the host stole half the CPU, reads took **up to 3.3 s**.

### Overload

Clients that take all they can get give way to those with slack. By `599d1b62`, on six busy cores, `causeway bench overload` [left streams](players-that-fill-a-buffer.md) 57 to **282** ms late, against a target of 150.
The flood got **60** to 88% of the rest, against 85. With 120 gateways on those cores, streams were **4 to 10 s** late.

### Size

By `f594f17b`, 48 servers on a shared machine [held 10 PB](idle-units.md) of thin volumes. Creating 2 TB took a median of 18 ms. A server's death stalled requests for 37 ms, and its return for 119.
By `4d8a7032`, 400 processes of four disks each [served after 26 s, in 9.5 GiB](one-process-for-each-machine.md).

### Rebuilds

By `0e474493`, a [scale model](copies-below-clients.md) of 24 servers with 12 TB and 25 Gb/s each rebuilt a server in 7 minutes, and a rack of three in 33.
With 100 servers, **three of four later runs [collapsed](../bugs/overload/hundred-narrow-ports.md)**.

### A lost rack

`690a9c14` [had one trial of each](a-lost-racks-bystanders.md#results) with 400 servers, 120 gateways and 10 PB of thin volumes on 32 cores, some on a noisy host. The targets are 100 ms for a rack's loss, and 150 for its return.

| a rack | its loss, ms | its return, ms |
|---|---|---|
| Isolated; among hiccups | **567**; **140** | 48; 24 |
| Paused | **126** | **2,224** |
| Killed | **938** | **273** |

In a like lab, ca46262b stalled for 2 to 5 s as a rack was isolated.

### Separate machines

`58d1e1bd` [took three turns](deputies-on-many-machines.md#after-the-fixes) on 27 virtual machines that hiccup, and whose network is tunnelled through their own cores.

| fault | ca46262b, ms | `58d1e1bd`, ms |
|---|---|---|
| A server paused | 345, 416, 332 | 113, 110, 149 |
| A server killed | 70, 54, 71 | **76, 104, 104** |
| A rack of 12 isolated | 635, 794, 474 | 264, 315, 407 |

`97038446` ran once on [383 such machines](where-the-time-goes.md), as 400 servers and 120 gateways with 10 PB. In 165 million requests no answer was wrong.
**It was overloaded:** it served 774,000 of 847,500 requests a second, at a median of **123 ms**, and some clients fell **216 s** behind. Three causes have been mended since, but not tried at that size.

### Others

| subject | commit | figure |
|---|---|---|
| [Stripes](stripes.md) | By `e5c782b4` | On twelve ports of 10 MiB/s, a reader gets 84 MiB/s and a writer 55. Without stripes each gets 10. |
| [iSCSI](iscsi.md#stalls-through-attach) | By `1d674313` | An emulated guest stalled for 170–210 ms with no fault, and 170–880 through faults. |
| [Rolling restarts](levels.md#measured) | `8e6e966d` | The longest stall was 78 ms, at 6,000 requests a second. |
| [Vitastor 3.2.3](where-a-video-reads-time-goes.md#beside-vitastor-323) | `2c385dac` | For each core, on a busy machine, Causeway did 1.59 times its 1 MiB reads, **1.05** times its 256 KiB reads, 1.48 times its 1 MiB writes and **0.60** times its mix of 4 KiB. |
| [TLS](where-a-video-reads-time-goes.md) | By `c2677cd4` | For each core, 1 MiB reads through a gateway with TLS were 1.8 times ca46262b's. |
| [The skewed mix of 4 KiB](fewer-rounds.md) | `88ac1bef` | For each core, it was **1.60** times ca46262b's, against a target of 2.2. |

# Figures up to ca46262b, and the noisy runs after it

These stood in the manual at ca46262b.

`599d1b62` and release b302a5a5 ran in turn, three times each, on a virtual machine with 32 AMD EPYC cores without AVX-512.
Each used its own `bench`, on labs of 3 managers, 6 servers and 3 gateways with default settings. Cells list the runs in order. Bold figures miss their target.

The host stole less CPU in each run than in the one before, and b302a5a5 went first. **That flatters the new build,** so compare runs with like stolen time.

## Stalls

A stall is the longest that any request waited, from when it was due. Each run has one trial of each fault, in a tmpfs, on 8 cores. No request failed, and no answer was wrong.

```sh
causeway bench cuts --scratch /dev/shm --size 48MiB --labs 4 --trials 1 --iops 3000 --rows link,server-killed,server-isolated,server-paused
```

| fault | b302a5a5, ms | `599d1b62`, ms | target: median, worst |
|---|---|---|---|
| A link cut | 518, 76, 21 | **119**, 23, 16 | 25, 40 |
| A server killed | 943, 130, 38 | 76, 40, 29 | 100, 200 |
| A server isolated | 964, 155, 78 | 138, 74, 66 | 100, 200 |
| A server paused | 1,581, 365, 380 | **333, 320, 313** | 100, 200 |
| CPU seconds stolen | 189, 103, 15 | 117, 31, 3 | |

## Throughput

A core is a CPU second of any node. Large requests are sequential, and small ones random. The targets are for 256-bit [vectors](../../docs/performance.md#processors).

```sh
causeway bench io --size 256MiB --duration 2s --loads read-4k,write-4k,write-1m
causeway bench video --size 256MiB --duration 2s --runs 1 --rows disk-1m
```

| load | for each core: b302a5a5 | `599d1b62` | ratio of medians | target | in all: `599d1b62` |
|---|---|---|---|---|---|
| 1 MiB reads from disk, MiB/s | 436, 535, 524 | 628, 558, 698 | **1.20** | 1.44 | 2,276, 2,028, 2,341 |
| 1 MiB writes | 211, 218, 269 | 321, 346, 401 | **1.59** | 1.68 | 1,090, 1,172, 1,339 |
| Cached 4 KiB reads, thousands a second | 17.2, 25.5, 27.8 | 21.4, 28.0, 33.6 | 1.10 | 1 | 85, 122, 143 |
| 4 KiB writes | 3.3, 4.4, 5.6 | 4.6, 5.4, 6.5 | **1.24** | 1.4 | 18, 25, 29 |
| CPU seconds stolen | 34, 6, 0 | 11, 0, 0 | | | |

Among the runs with nothing stolen, those ratios are 1.06–1.33, 1.29–1.49, 1.01–1.21 and 0.98–1.17.

For more than 1 GiB a second through `attach`, the workstation needs `net.core.wmem_max` of at least 2 MiB.

## Guarding against snapshots

The other figures here are from builds whose requests did not [wait for the managers](../../docs/guarantees.md#old-and-empty-disks). The same commands give these medians of three alternate runs, on the same kind of machine.

| | c42e6f0d | `f7fb5d1d`: nonces made from the text | `0f9be790`: writes also wait | `4603122f`: reads too |
|---|---|---|---|---|
| Cached 4 KiB reads for each core, thousands a second | 27.1 | 25.0 | 27.2 | 7.7 |
| 4 KiB writes for each core | 5.3 | 4.9 | 2.8 | 2.8 |
| Their median latency, ms | 3.5 | 3.5 | 4.3 | 4.1 |
| 1 MiB writes for each core, MiB/s | 345 | 315 | 276 | 272, at `30f8c873` |
| Stalls at the four faults above, ms | 16, 31, 63, 312 | 22, 31, 69, 310 | 20, 31, 65, 311 | 20, 37, 69, 312 |

From level 8, gateways share those calls among all their requests, and an owner's reads make none. Among 124 nodes on three busy cores, the median read takes 0.7 ms and the median write 1.3, against 3.6 and 6.0 at ca46262b. The [journal](gateways-make-the-rounds.md) has every run.

## Guarding against clones

A [quorum](../../docs/guarantees.md#old-and-empty-disks) confirms each request to an only copy. These figures include the wait above.
The builds ran in turn on four cores of a busy machine. One client wrote, and one read, 4 KiB at a time, on 2 servers with 3 gateways. No request failed.

| ms | c42e6f0d | `4603122f` |
|---|---|---|
| Stall as the partner is killed | 25, 25, 20 | 22, 26, 26 |
| An only copy's median write | 1.0, 1.0, 1.1 | 1.8, 1.8, 1.8 |
| Its median read | 0.8, 0.8, 0.9 | 1.6, 1.6, 1.5 |
| Stall as it is killed and started | 170, 183, 270 | 247, 286, 211 |
| Its stall as all managers are paused | 8, 10, 7 | 1,104, 1,104, 1,106 |
| Its median write from then on | 1.0, 0.9, 1.0 | 1.7, 1.8, 1.7 |

## The other runs beside ca46262b

The manual has the quietest of four sets, which ran on fresh machines with its commands. Here are the other three, each
in turn with ca46262b. Cells give ca46262b's three runs, and then the new build's.

| | 01c139b9 | 528584de | e3f6abfd |
|---|---|---|---|
| Stolen, s | 1, 2, 3; 0, 1, 0 | 8, 80, 0; 3, 5, 1 | 156, 101, 35; 56, 52, 3 |
| 4 KiB reads for each core, thousands | 7.6, 7.7, 7.6; 28.3, 24.4, 28.2 | 6.0, 6.3, 6.8; 24.0, 26.1, 23.5 | 5.2, 7.0, 6.6; 18.2, 26.5, 23.4 |
| 4 KiB writes | 2.8, 2.8, 2.8; 4.9, 4.3, 4.7 | 1.9, 2.3, 2.3; 4.0, 3.8, 3.6 | 1.9, 2.4, 2.4; 2.6, 4.4, 3.7 |
| 1 MiB reads, MiB/s | 489, 500, 521; 601, 561, 606 | 359, 385, 467; 581, 546, 490 | 311, 436, 411; 422, 530, 552 |
| 1 MiB writes | 283, 288, 288; 313, 285, 311 | 138, 254, 254; 273, 209, 234 | 206, 221, 261; 195, 243, 292 |
| A link cut, ms | 25, 19, 20; 17, 17, 16 | 123, 25, 27; 37, 25, 24 | 330, 157, 56; 48, 123, 52 |
| A server killed | 32, 32, 31; 28, 29, 23 | 72, 37, 34; 99, 37, 47 | 216, 104, 80; 43, 99, 35 |
| Isolated | 73, 70, 70; 70, 80, 70 | 145, 65, 71; 104, 98, 99 | 275, 132, 75; 92, 166, 79 |
| Paused | 321, 318, 340; 311, 331, 321 | 325, 314, 320; 345, 321, 323 | 338, 351, 325; 330, 367, 313 |
| Killed, three copies | | 348, 105, 52; 65, 61, 78 | 70, 35, 56; 35, 42, 28 |
| Paused, three copies | | 254, 113, 61; 50, 130, 95 | 65, 37, 68; 33, 44, 29 |

The middle set's isolations exposed the [unpaced replays](catch-up-from-the-tail.md), which e3f6abfd bounds.

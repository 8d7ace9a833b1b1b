# Figures up to c37613af

This was the page on performance.

`c37613af` and release ca46262b ran in turn, three times each, on a virtual machine with 32 AMD EPYC cores without AVX-512.
Each used its own `bench`, on labs of 3 managers, 6 servers and 3 gateways with default settings. Cells list the runs in order. Bold figures miss their target.

The host stole 6 CPU seconds in ca46262b's first run, and at most 0.4 in the others. On a busier host, [stalls were several times as long](figures-up-to-ca46262b.md#the-other-runs-beside-ca46262b) in both builds.

## Stalls

A stall is the longest that any request waited, from when it was due. The target is one frame of film, 42 ms. Each run has one trial of each fault, in a tmpfs, on 8 cores. No request failed, and no answer was wrong.

```sh
causeway bench cuts --scratch /dev/shm --size 48MiB --labs 4 --trials 1 --iops 3000 --rows link,server-killed,server-isolated,server-paused
```

| fault | ca46262b, ms | `c37613af`, ms |
|---|---|---|
| A link cut | 34, 16, 21 | 32, 17, 16 |
| A server killed | 65, 27, 31 | 40, 33, 28 |
| A server isolated | 60, 66, 70 | 39, 31, 39 |
| A server paused | 316, 315, 316 | 30, 35, 36 |

While the server was away, ca46262b put about 2,000 writes on one disk in each trial, and `c37613af` none. On cores that were over 80% busy, a server's pause [cost **45 to 100 ms**](the-deputy.md).

## Throughput

A core is a CPU second of any node. Large requests are sequential, and small ones random. The targets are for 256-bit vectors.

```sh
causeway bench io --size 256MiB --duration 2s --loads read-4k,write-4k,write-1m
causeway bench video --size 256MiB --duration 2s --runs 1 --rows disk-1m
```

| load | for each core: ca46262b | `c37613af` | ratio of medians | target | in all: `c37613af` |
|---|---|---|---|---|---|
| 1 MiB reads from disk, MiB/s | 492, 521, 523 | 632, 631, 624 | **1.21** | 1.6 | 2,186, 2,178, 2,159 |
| 1 MiB writes | 281, 309, 279 | 333, 300, 347 | **1.19** | 1.35 | 1,234, 1,031, 1,199 |
| Cached 4 KiB reads, thousands a second | 7.9, 8.0, 7.7 | 28.6, 26.5, 28.5 | 3.6 | 3.5 | 125, 120, 126 |
| 4 KiB writes | 2.7, 2.9, 2.7 | 5.0, 4.4, 4.8 | 1.8 | 1.5 | 24, 22, 23 |

For more than 1 GiB a second through `attach`, the workstation needs `net.core.wmem_max` of at least 2 MiB.

### A lost rack

`45c319da`, which has no deputies, [ran three times](a-racks-return.md) with 400 servers, 120 gateways and 10 PB of thin volumes on 32 cores, at 2,400 requests a second. The targets are 100 ms for a rack's loss, and 150 for its return.

| a rack | its loss, ms | its return, ms |
|---|---|---|
| Isolated | **106, 110, 103** | 16, 26, 27 |
| Paused | **103**, 91, 58 | 35, 45, 30 |
| Killed | 96, 80, **124** | **1,377, 857, 2,765** |

In a like lab, ca46262b stalled for 2 to 5 s as a rack was isolated.

### The whole fleet

`0eabe2fe` ran once on [383 virtual machines](three-questions-for-many-machines.md), whose network is tunnelled through their own cores. Its 400 servers and 120 gateways served 9,000 clients 899,900 requests of 4 KiB a second.
In 147 million requests there was no error, hang or wrong answer.

**Its stalls miss their target by far.** The median load machine's longest was about 340 ms with no fault, 386 with a server killed, **671** with one paused and **2,250** with a rack isolated. The worst client fell **26 s** behind with no fault.
On such a network, an overloaded cluster of 32 machines served **a fifth less** at `7bb2ddb7` than at b302a5a5.

## A first try at 95aa1a47

The manual's figures are from a second set of runs. In the first, the host stole 171 to 1,575 CPU seconds in each run of 60 to 110 s. ca46262b's longest stalls were then 0.5 to 14.5 s, and 95aa1a47's 0.1 to 14.9 s.
No request failed. In its worst run, 95aa1a47 put 197 writes on one disk as a server was killed.

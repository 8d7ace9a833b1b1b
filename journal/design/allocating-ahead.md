# What a copy costs, and allocating ahead

## The problem

A unit has one copy for as long as its resync takes. A resync cost 3,000 µs a MiB with no client, and 4,400 to 5,500 beside one that read 500 blocks a second. Nobody had profiled it.
Its floor on this EPYC (Zen 3) is about 1,100: a direct read 75, two checksums 150, sealing and opening 260, the socket 415, and a synced write with its commit 200.

| where | share | cause |
| --- | --- | --- |
| The source | 30% | It read through the page cache, on a thread. That also pushed clients' blocks out. |
| The learner | 12% | It put each chunk together from pieces of at most 256 KiB. |
| The learner | 20% | Each chunk went to a new slot. ext4 refuses `RWF_NOWAIT` for a write that must allocate, so it took a thread. |

## The changes

1. Copies, merges and joins read with `Store.ReadOnce`, which is a [gather](scattered-reads.md) that leaves nothing in the cache.
2. A piece may be a whole chunk. It is still at most a quarter of its window, so beside clients it is seldom that large.
3. After 32 new chunks with no pause, 64 free slots at a time get their space in the background. They join the stale slots, which whole chunks already took first.
   So nothing new frees them: the reclaimer does within two seconds, and a start does after a crash. A recording and a restore gain as a copy does.

## What each gains

These are three alternating runs of a resync of 768 MiB, on 32 cores. The host took 6.5, 1.0 and 0.04 s of CPU from them. Each row adds one change.

| | µs a MiB, both servers | gain alone | MiB/s |
| --- | --- | --- | --- |
| Before | 2,856, 2,927, 2,217 | | 575, 566, 678 |
| Reading past the cache | 2,223, 2,200, 1,771 | 1.28, 1.33, 1.25 | 792, 782, 1,000 |
| Whole chunks as pieces | 1,877, 1,928, 1,387 | 1.18, 1.14, 1.28 | 832, 818, 1,165 |
| Allocating ahead | **1,711, 1,608, 1,230** | 1.10, 1.20, 1.13 | 832, 887, 1,121 |
| Beside a client, before | 3,753, 3,461, 2,840 | | 368, 410, 480 |
| Beside a client, after | 2,640, 2,485, 1,777 | 1.42, 1.39, 1.60 | 646, 701, 1,034 |

So it takes 1.1 to 1.6 times its floor, and 1.6 to 2.4 beside a client, whose own reads are counted too. That client's p99 was 4.4, 5.1 and 4.2 ms, and is **8.0**, 4.6 and 4.1.

Allocating ahead alone gave first writes of 1 MiB 1.24, 1.11 and 1.24 times the work for each core, and their p99 fell from 76, 33 and 32 ms to 50, 32 and 26.
Part of that has only moved: a kernel thread now marks the extent as written, and its time is not counted.

On real ext4 and XFS, over a device that forgets and tears unflushed writes, 16 power cuts of both servers lost no acknowledged write. Each left allocated slots behind.

## A mistake

The first `ReadOnce` took its turn among its unit's reads. So a resync, with one read under way, would have got a chunk for each backlog of that unit's clients, and held up writes to the chunk meanwhile.
No simulation showed it, since their reads take no time. We found it by rereading, and `TestACopysReadWaitsForNoBacklog` fails for it.

## What did not help

- **Reading three chunks ahead of the wire, not one:** 467 MiB/s twice, against 514 and 518. Here one disk serves both ends, and fio got 760 from it each way at once.

## What is left

- Beside clients, putting pieces together is 15% of the learner.
- Only whole chunks take allocated slots. A recording in pieces of 256 KiB still allocates for each, and costs a store 350 µs for one where an overwrite costs 140.
  Its slot could be allocated too, but something would have to free the rest of a chunk at which the stream stops.

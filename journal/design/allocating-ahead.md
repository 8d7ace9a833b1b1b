# What a copy costs, and allocating ahead

## The problem

A unit has one copy for as long as its resync takes. A resync cost 3,000 µs a MiB with no client, and 4,400 to 5,500 beside one that read 500 blocks a second. Its floor is about 1,700. Nobody had profiled it.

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

## A mistake

The first `ReadOnce` took its turn among its unit's reads. So a resync, with one read under way, would have got a chunk for each backlog of that unit's clients, and held up writes to the chunk meanwhile.
No simulation showed it, since their reads take no time. We found it by rereading, and `TestACopysReadWaitsForNoBacklog` fails for it.

## What did not help

- **Reading three chunks ahead of the wire, not one:** 467 MiB/s twice, against 514 and 518. Here one disk serves both ends, and fio got 760 from it each way at once.

## What is left

- Beside clients, putting pieces together is 15% of the learner.
- Only whole chunks take allocated slots. A recording in pieces of 256 KiB still allocates for each, and costs a store 350 µs for one where an overwrite costs 140.
  Its slot could be allocated too, but something would have to free the rest of a chunk at which the stream stops.

# A small writer starved a large one of disks with slow flushes

**Found by** an independent tester (a model), on real processes. dae66154 has it too.

**How it showed.** Every flush took 20 ms, as on a hard disk. One client wrote 4 KiB at a time, about 110 KiB/s. A write of 32 MiB to another volume then took 16 to 103 s, and 1 to 2 s without it.

## Cause

A client that waits for each write always [presses](../../design/yielding-to-streams.md), and one that presses and waits over 5 ms says that it is behind. The flush alone took longer than that.
Beside such a client, heavy ones count all of their own time in the disks as a queue, and yield by its square. No yielding shortens a flush, so they stayed near one block at a time.

## Fix

A writer's delay in the disks counts only beyond twice the least that its path's disks take: the flush under way, and its own (`fair/flush.go`).
That least follows the disks while their server has no heavy client, only falls while it has one, and is at most 30 ms.

We tried each option on the outline of `TestFloods`. The first figure is for disks of 100 MiB/s with flushes of 5 to 20 ms.
The second is how late streams were beside a flood on capped disks: the median of 20 seeds, and the range without its outer tenths.

| | the large writer, MiB/s | streams, ms late |
| --- | --- | --- |
| Before | under 2 | 173 (127 to 234) |
| Heavy clients leave twice their path's least time out of the queue | 58 to 92 | 406 (159 to 1,599) |
| That, and the least rises by 1% of the time for which they yield | 8 to 92 | 2,751 (433 to 5,109) |
| That, but it rises only with no flood | 58 to 92 | 536 (163 to 1,736) |
| **Light clients leave it out of their delay** | 39 to 56 | 170 (133 to 259) |

We began with the heavy clients, since it is they who mistake the flush. But we believe that a path which begins in a flood takes a standing queue for its least, and a heavy client then keeps that queue standing.
A light client that makes the same mistake is put right: the queue grows until it is behind, the flood yields, and the queue empties.

On real processes the tester's script gave 4.9 to 8.5 s, where the build before gave 36.5, and 0.7 to 1.9 s with no small writer. That is one run each, on three cores of a very busy machine.

**Test.** `TestASmallWriterDoesNotStarveALargeOneOfSlowFlushes`.

**Cost.** The small writer made 20 to 23 writes a second beside the large one, in place of 28.

**What is left.** The large writer still yields whenever the small one waits for more than two flushes, so it got about a sixth of its rate alone.
A reader's time on a slow disk is not allowed for, since its least is that of the cache. Nor are disks that become slower during a flood.

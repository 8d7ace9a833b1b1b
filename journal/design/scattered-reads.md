# Reading a range that lies in many layers

## The problem

Under 64 snapshots with single blocks written between them, a MiB of a volume is about 160 runs in 65 slots. A server read each run by itself: through the page cache, on a thread, into a buffer that it then copied.
`bench wide --sets layers` gave 75 MiB/s for each core from disk, against 506 with no snapshot. Even the two or three runs that overwritten video leaves gave only 370.

## The floor

The blocks above the first layer are one to a place, so each is a read of its own. fio needs 5.5 µs for one at depth 64, in a plain file. In our sparse files it is 7, of which ext4's search of its extents is 1.5.
That is 900 to 1,100 µs a MiB, on top of a plain read's 1,700 to 1,900: **1.5 to 1.6 times**, with no cost of ours at all.

## The design

`Store.Gather` looks all the runs up under one lock, and gives the disk's queue all their reads at once. Its caller waits as a goroutine, and no thread does.

| rule | why |
| --- | --- |
| A slot is read through up to 8 hidden blocks. | Layer 0 has 60 runs, and is then one or two reads. A block more costs 0.3 µs of CPU and 2 of the disk, and a read more 5.5 and 9. |
| Such a read goes aside, and its blocks are copied. | Other layers' reads land between them meanwhile. The hidden blocks come to no more than the request's size. |
| Large reads have a queue of their own. | In the common one, a small read would have waited behind 160 of each large one's. |
| Each further read counts as 32 KiB. | The limit on what is in the disk, and the units' turns, go by bytes. |
| A range of 8 reads or more enters the cache at its eighth miss, not its second. | See below. |
| A gather that is late asks the secondary only if the disk has had some read for long. | It asks for each run by a call. In a mere queue that would have made an overload ten times as dear. This was argued, and not tried. |

## What it gains

fio read 256 KiB to 4 MiB at any block, at depth 8, from three servers that had just started. These are µs of servers and gateway for a MiB, in three alternating runs of 1.5 s on 32 cores of an EPYC (Zen 3).
The host took 6.5, 1.0 and 0.04 s of CPU from the runs, each of which lasted 40 s in all.

| written between 64 snapshots | before | after | times a plain read, after | MiB/s before | after |
| --- | --- | --- | --- | --- | --- |
| No snapshot | 2,288, 2,505, 1,893 | 2,436, 2,377, 1,790 | | | |
| Video | 2,954, 2,695, 2,145 | 1,988, 2,233, 1,756 | 0.82, 0.94, 0.98 | 690, 769, 1,364 | 1,052, 945, 1,403 |
| Single blocks | 36,206, 27,091, 22,025 | 5,017, 5,161, 3,714 | **2.06, 2.17, 2.07** | 117, 102, 138 | 381, 355, 555 |

The last row's p99 fell from 338–476 ms to 72–101. **The target was 1.5 times, and single blocks miss it.** On four cores, with checksums cached, one run gave 1.77.
The plain volume was read first, and five of its six runs began with a wait of 0.7 s for the restarted servers. That may flatter the ratios a little.

## Wrong guesses

These are µs of servers and gateways for a MiB, in single runs on a busy machine, where a plain read took 2,300 to 2,400.

| step | µs |
| --- | --- |
| Before | 21,100 |
| The first gather | 7,460 |
| Entering the cache later | 5,050 |

- **We kept the rule that a range enters the cache at its second miss.** Reads through the cache cannot be submitted together, so each rings the device's bell, and the few ranges that entered were a quarter of the server's time.
  The rule is now that of renting skis: enter once the misses have cost as much as entering does.
- **We took a read that fails in the queue for rare.** With `RWF_NOWAIT`, Linux refused 357 of some 240,000, presumably when the shared device had no tag left. Each refusal sent all 160 runs down the old path, which was 17% of the server.
  A gather now makes just that read again, on a thread.

## What is left

Of a server's 2,630 µs, submitting is 43%. Asking the page cache about each extent, the index, the copy and the checksums' cache are 2 to 3% each.
Only fewer reads would gain much. Packing a sparse chunk's blocks in its slot would make 65 of 160, and about 1.35 times. It is a new format, and was not built.

## A second look

A cheaper plain read has made the ratio worse. On four busy cores it was **2.5**: 3,980 µs against 1,580. Linux took 1,370 of that to submit the 160 reads, so the floor of this layout is now 1.9, and the target of 1.5 is below it.
Asking the cache, the index and the checksums' cache together took 250. Packing would leave about 60 reads, and we estimate 1.6 times. Only writing a chunk's blocks together again would do better, and that costs a MiB for each chunk.

Rereading showed a stall. A range entered the cache with all its 160 reads at once, past the disk's queue, and the p99 reached 130 to 400 ms on a busy disk.
It now enters by 8 reads at each miss. In two alternating runs, at a calmer time, the p99 went from 56 and 48 ms to **40 and 32**, at the same cost in CPU.

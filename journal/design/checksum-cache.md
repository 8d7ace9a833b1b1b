# Checksums of a store that is far larger than memory

## The problem

Checksums are a thousandth of the data. Their cache had 64 MiB whatever the server had, so it covered 64 GiB, and nearly every small read of a full disk asked that disk twice.
A prototype that always missed did 0.77 of the work for each core. No benchmark showed it, since none had so much data.

`bench wide --sets archive` now writes one block in each MiB. That takes a 256th of the space, and has as many checksums to cache.

## Options

| option | for and against |
| --- | --- |
| Leave them to the page cache | It would size itself. But reads past it would have to go through it, which takes a thread, and video that enters it would push them out. |
| Size the cache by the machine's RAM | Several servers share a machine, and a container's limit is another number. |
| A setting of its own | One more number to keep in step with `memory`, which the garbage collector is paced by. |
| **A share of `memory`** | Chosen. The default gives the same 64 MiB. |

Requests gain nothing from more than 2 GiB, so three quarters of the rest goes to checksums. The last quarter is for the index, and for the tenth by which the heap may always grow.

The old cache was direct-mapped, with an allocation for each line. At 16 GiB that would have been 16 million objects to mark, so lines now come 64 at a time.
It evicts by the clock, so a stream of video no longer pushes busy lines out. A read of the file brings four lines, and all are kept while there is room.

## What it gains

This is one run of `bench wide --sets archive --size 512MiB` on four cores of a busy machine. Each server has the checksums of 43 GiB, so the least `memory` stands for the old cache under a disk of 340 GiB.

| `memory` | bytes from the disk for each byte: even, skewed | MiB/s for each core | a server's peak RAM, MiB |
| --- | --- | --- | --- |
| 64 MiB | 1.69, 1.36 | 33, 43 | 61 |
| 512 MiB | 1.00, 0.98 | 37, 46 | 77 |
| 2 GiB | 1.00, 0.98 | 46, 54 | 76 |

The last two rows do the same work, so they show the noise. No cache of more than 64 MiB has been filled in a lab: that needs a million chunks for each GiB.

## Writes waited for the same pages

We found this only by writing to that benchmark's volumes. A checksum is saved with a write of 4 bytes, and Linux first reads its page.
The 1,024 blocks of a held set did so one after another, and commits wait once the next set is full. Larger writes did so in the committer itself.
On a busy machine, random 4 KiB overwrites had a p99 of 36 to 65 ms with cold checksums, and 11 to 18 with warm ones.

A commit now starts the read of each page that it will need, and does not wait. The reads are so spread as the writes are, and overlap the journal's sync.
In three alternating runs on a 32-core EPYC, the p99 fell from 39, 32 and 19 ms to **13, 9 and 10**. The CPU for a write fell from 307, 304 and 253 µs to 275, 209 and 187.

| not built | why |
| --- | --- |
| Start all of a set's reads just before it is written | A thousand reads would stand ahead of the journal in the disk's queue. |
| Write whole pages from our own cache | Only lines that were lately read are there. |
| Save checksums only at checkpoints, since they are pinned until then | A checkpoint would need space that no write had asked for. |

Our first measurement showed no gain. It dropped the file from the page cache every 100 ms, and so also the pages that had just been read for the set.

## What is left

Nothing loads the cache at a start. At 2,000 small reads a second, a full disk of 24 TB is covered after some hours.

# Archives: shards that are named by their content

## The problem

Two copies of 2.4 PB take 5.6 PB of disks, and any two disks that share a unit lose it. Most of that data is finished masters, which never change.
These chances of any loss are computed, for 1,600 disks that are 85% full, of which 2% fail in a year.

| code | PB of disks | a year, if repairs take 1 h | if they take 24 h | 16 disks die together |
| --- | --- | --- | --- | --- |
| 2 copies | 5.6 | 6e-3 | 0.14 | 100% |
| 3 copies | 8.5 | 2e-8 | 1e-5 | 6% |
| 4+2 | 4.2 | 1e-7 | 6e-5 | 25% |
| **6+3** | 4.2 | 1e-12 | 2e-8 | 1% |
| **8+3** | 3.9 | 3e-12 | 4e-8 | 2% |

So an archive is a Reed–Solomon copy of one snapshot, written once. The saving comes from [shedding](shedding-to-an-archive.md).

## What was passed over

None of these was built.

- **Shards as units.** Heads, leases and receipts guard writes that never come, and every rule assumes two copies.
- **The backup format.** It needs a directory of a billion packs, and checks only whole packs.
- **Coded overwrites,** as in Ceph and Vitastor. They read, modify and write. Azure and f4 code only sealed data, and we follow them.
- **Local parities.** They halve a repair's reads, but cost more room for three losses.

## What makes a shard trustworthy

The store reads an unknown unit as zeros, and a decoder that is given those returns wrong data with no error. So an emptied disk must never answer.

The plan was a label, written last, that seals the shard. That says only that a writer once finished. It would not notice a chunk that a disk had lost since, and it needed a new store format.

Instead each chunk's version is its content's hash, and a shard's **digest** is the sum of a hash of each row's number and version.
The encoder sums what it sent, and the log keeps that. A server sums what it has, and answers only a read that names the same sum.
A sum needs no order, so a shard can be built in pieces, by several gateways, across crashes. An empty, partial or rival shard simply does not match.
No right answer then rests on a gateway's records being fresh, so reads need no head, lease or witness. The store's format did not change.

Labels remain, for restored managers. One is written only after its set has been checked, and an archive is ready only when every shard has one.

## An archive poses as a snapshot

Its export is a snapshot whose ID has the top bit set. Only the gateway that routes a read knows the difference. So readers, access lists, limits, clones, flattening and `attach` needed almost nothing.
With a rack killed, `qemu-img compare` found a 6+3 archive identical through NBD, iSCSI, this `attach`, and that of `ca46262b`.

## What it costs

| | |
| --- | --- |
| 730 MiB of data as 8+3, in a lab of 15 servers | 1,006 MiB. `create` had said 1,004. |
| Encoding, on one core | 8.1 GB/s |
| Decoding 1 MiB, and 4 KiB | 0.49 ms, and 2.7 µs |
| 45,000 sets, or 11 PiB, in a manager (`BenchmarkArchivedFleet`) | 23 MiB of heap, and 11 MiB in its saved state |

[Reads](reading-round-a-shard.md), [repair](moving-shards.md), [lost blocks](salvaging-a-shard.md) and [pacing](a-window-for-archives.md) have their own entries.

## Mistakes

- A second restore of the managers lost archives that the first had found. It caught up on volumes, but not on their archives.
- A set's cooldown first ran from its entry's stamp, and so would end early if that entry was slow to commit. It now uses the units' marks.
- The units' scrub took its pace from all that a store held, and so ran 31% too fast beside an archive, whose shards have their own.

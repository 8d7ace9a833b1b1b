# Writing a large overwrite once

## The problem

An overwrite of part of a chunk went into the journal and then into place. With two copies, 256 KiB overwrites sent 4.1 bytes to the disks for each byte, and cost twice the CPU of writes onto holes.
A workstation that does not trim writes all its video that way, once its volume has been full.

## Options

| option | for and against |
| --- | --- |
| Join adjacent writes in the gateway, into whole chunks | A prototype reached 2.01 disk bytes at depth 8, and gained nothing at depth 1 or at random. A chunk's first write could wait 20 ms, and one failure failed all four. |
| A slot for each quarter of a chunk | Only aligned quarters gain, and each later read is up to four. |
| A second slot for good, with the old blocks punched | Every write allocates and punches. RAM and seeks grow with each chunk that was ever overwritten, and an archive mostly reads. |
| **A second slot for a while** | Chosen. |

The overwrite is staged in a second slot, and a mask says where each block lives. In the background the chunk is joined again: the slot with more of its blocks stays.
After a stream there is nothing to copy, at any depth and through any front end. So no write need wait for another.

A lone overwrite is copied back after 2 s, so it is still written twice, and read once. At most 256 chunks are split, which bounds the borrowed room at 256 MiB.
Beyond that, and for chunks with holes or on a nearly full disk, the journal takes the write as before.

## What it gains alone

These are medians of five alternating runs of fio on four cores of a busy Xeon (Emerald Rapids), with 256 chunks on each server. CPU is that of servers and gateways.

| overwrites | µs before | after | ratio in each round | disk bytes a byte | a second | p50, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 256 KiB in order, depth 8 | 1,224 | 763 | **1.62** (1.48–1.66) | 4.10 to 2.03 | 1,451 to 2,695 | 16.7 to 8.3 |
| The same at depth 1 | 1,636 | 1,416 | 1.16 (0.94–1.24) | 4.10 to 2.08 | 415 to 438 | 1.84 to 1.78 |
| 256 KiB at random | 1,208 | 940 | 1.35 (1.15–1.40) | 4.11 to 2.57 | 1,428 to 2,122 | 14.9 to 10.9 |
| 384 KiB at random blocks | 1,951 | 1,894 | 1.02 (0.97–1.24) | 5.22 to 4.06 | 952 to 1,282 | 23.5 to 17.4 |

The random rows flatter it, since every chunk could stay split. With 1,024 chunks or more on each server, random 256 KiB overwrites gained 1.02.

## What it costs

A staged write is two syncs in a row, where the journal's was one. That did not show on this disk, whose syncs are quick. On one where they are slow, expect a lone overwrite to take as long as a write onto holes.

## A wrong first version

A join is the first op that reads do not wait for. It changed the index and then the files, as every other op does. But the slot that stays still has the old blocks, with checksums that fit them,
so a read in between returned old data with no error. The crash tests passed, since they read only at rest. We found it by reasoning, before it was released, and `TestAReadAtAnyStepOfAJoinIsCurrent` showed it.
Now the files come first, and any read that a join has overtaken is made again, whatever its checksums said.

## Room that a join kept

A review found two ways, neither of which lost data:

- A staged join punched no holes. Blocks that were redirected and then trimmed kept their old room in the first slot for good, and `Used` did not count it. Only a full chunk's join is now staged.
- A join asked for free room even to copy into the first slot, which has it. So a disk that another program had filled could not get up to 256 MiB back. Such a join now goes on for as long as overwrites do.

## Joining writes that have arrived together

Each staged write still had its own messages, thread and commit, which were about 40% of a server. So the NBD front end now joins adjacent writes to one chunk.
Unlike the prototype, it adds one only if its **last** byte is in the socket. An idle gateway so joins little, and a busy one much.

| sequential overwrites | µs before | after | a second |
| --- | --- | --- | --- |
| 256 KiB at depth 8, on the busy Xeon | 752 | 666: **1.12** (1.04–1.26) | 1,689 to 1,728 |
| 64 KiB at depth 16, likewise | 318 | 220: **1.47** (1.37–1.66) | 3,715 to 5,407 |
| 256 KiB at depth 8, on a quiet EPYC | 1,754, 1,703, 2,268 | 1,069, 1,219, 1,344 | 1,181–1,948 to 2,269–3,029 |

All rows include one more change: the header after a large payload is read alone. Up to 128 KiB of the next payload had come with it and been copied, which was 7% of a gateway at 256 KiB.
The last row also has the steps for [small requests](small-requests.md). In the first two, the scheduler was kept from cutting writes.

Joined writes share their outcome, so a full disk may fail one that would have fitted. The first also ends with the last, though the mean wait fell in every row.
Limits and metrics count each write. A write that may be joined holds a buffer of up to four times its length, or of what has arrived.
NBD joins nothing under TLS or in the simulation, which hide what has arrived.

That left iSCSI behind. It must ask for a large write's data, so each write has a buffer before its neighbour is known. It joins a write if the next PDU has arrived and completes it, and copies them together.
In six runs of `qemu-img bench` on the busy Xeon, 256 KiB at depth 8 went from 870 µs (763–944) to 749 (696–834). NBD took 787 (702–847). An initiator that sends a burst as several PDUs gains nothing.

## Cutting undoes it

The scheduler cuts writes for a path that seems narrow, and a slow disk or a starved processor can seem so. Pieces under 256 KiB go through the journal, which slows both further.
On the busy Xeon, 256 KiB overwrites were 1.18 times as cheap as in b302a5a5, and 1.91 times with cutting switched off.
On the quiet EPYC, 1 MiB writes in runs of 1 s cost 4,515, 3,227 and 4,158 µs, against 3,040, 3,316 and 3,480.

Staging pieces from 64 KiB would make that cheaper. But a lone write would then take two syncs, and be written three times. We did not build it. The scheduler [has since been mended](../bugs/overload/cutting-for-a-busy-processor.md).

## What is left

- Writes under 256 KiB still go through the journal, [unless they are a deep stream](streams-of-overwrites.md). So do the pieces at each chunk's edges of a stream that is not aligned, and the join then copies them.
- A join that copies reads through the page cache, one chunk at a time. One of several runs goes through the journal, so those blocks are written three times.

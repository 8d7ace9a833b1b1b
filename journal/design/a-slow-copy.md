# A copy that was 16 times too slow

## The problem

The kernel took 195 µs to copy a MiB into a client's socket, and 45 to copy one into a link's. We had [put that down to cold memory](large-requests-and-their-floor.md), though warming the reply first gained nothing.
So we timed the kernel's instruction, `rep movsb`, by itself on a Zen 3. These are µs for a MiB, in pieces of 32 KiB.

| the target is so far past the source, within a page | in cache | source in memory | target in memory |
| --- | --- | --- | --- |
| 0 | 37 | 72 | 90 |
| 8, 16 or 28 | **588 to 593** | **596 to 599** | **592 to 595** |
| 32 to 80 | 37 to 43 | 76 to 82 | 95 to 118 |
| 1,024 to 1,056 | 21 to 28 | 71 to 88 | 104 to 114 |
| 4,080 | 30 | 108 | 135 |

Our buffers began at a page. Linux starts at the top of its own page again whenever the client has taken everything, and an NBD reply's header has 16 or 28 bytes.
Every later page of that reply then has the same offset. So a client that keeps up made its whole reply take the slow path.

## Options

| option | why not |
| --- | --- |
| Pad the header | NBD fixes its length. |
| Send the header by itself | The data still follows it in the same page. |
| A second set of buffers, for replies | We built it first. But each set keeps the memory of its own peak, and a gateway has no use for aligned buffers at all. |
| **All of a gateway's large buffers begin 2 KiB into a page** | Chosen. Only a socket that stays full for 128 replies drifts into the slow range, and it leaves that two replies later. |

Servers keep aligned buffers for direct I/O. They send from a buffer that they have sealed into, header and all, so its offset is 0.

## What it gains alone

One lab on four busy cores changed a switch every 200 ms. These are medians of 12 rounds.

| reads from disk | a gateway's µs, before | after | all nodes' work for each core, and the worst round |
| --- | --- | --- | --- |
| 1 MiB | 666 | 601 | **1.04** (0.99) |
| 256 KiB | 209 | 191 | 1.03 (0.89) |
| 64 KiB | 111 | 109 | 1.02 (0.91) |

We timed no other processor. A Unix socket, as `attach` has, fills pieces whose offsets keep changing, so that process is left alone.

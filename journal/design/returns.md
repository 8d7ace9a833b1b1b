# A server's return

## The problem

A rack that came back stalled clients for longer than its loss had: 618 to 1,683 ms on separate machines. A small lab hides it. It shows with 288 units, 9,000 small requests a second and a real disk.

It was the survivors that stalled. A resync read each chunk from its first changed block to its last, up to 1 MiB for a few blocks, but its budget was charged only for the bytes that it sent.
So a server read up to 256 chunks at once, each into a new buffer and each holding back its writes. Its cached reads then took 259 to 601 ms, and its timers ran up to 207 ms late.

## Options

| in a prototype | stall at the return, ms |
| --- | --- |
| As it was | 1,098, 622, 632 |
| Read only the changed runs | 118 |
| Read the whole span, and charge for it | 79 |
| Both, and two units at a time | 61, 104, 70, and 1,796 on a noisy disk, which led to [hot blocks](hot-blocks.md) |
| At 400 × 120, each pair also starts at its own moment within 3 s | 60 to 508, with other changes |

Two units at a time needs a guard against a huge unit or a stuck learner keeping both places, and a late start leaves units on one copy for longer. Neither was taken. A bound on the chunks in flight has neither fault.

| here, on four cores, after a cut of 7 or 8 s | stall at the return, ms |
| --- | --- |
| As it was | 888 |
| Runs, charged at 16 KiB or more each, at most 8 reads for a chunk | 349 |
| ... at most 32 reads | 127, 142 |
| ... and 8 chunks in flight instead of 256 | 104, 77 |

We had expected few reads to be cheaper. But these chunks had about nine changed blocks each, so closing gaps to reach eight reads brought in a third of the chunk.

32 chunks in flight were kept, since a chunk waits for the learner's sync and 8 would slow a rebuild onto a hard disk. With the builds alternating, after a cut of 7 s:

| | stall at the return, ms | last rejoin, s after the heal |
| --- | --- | --- |
| b0dc396 | 557, 825, 825 | 1.4, 1.9, 1.8 |
| `c6c3303` | 80, 32, 92 | 0.7, 1.0, 1.2 |
| **A read charged at 64 KiB or more** | 46, 134, 84 | 0.9, 1.5, 1.3 |
| At 128 KiB | 47, 97, 42 | 1.1, 1.4, 1.0 |

At 16 KiB the budget never bound, and the resyncs took all four cores for half a second. The last two rows cannot be told apart: in the three runs over 60 ms a large lab shared the cores,
and seconds with no fault had requests of 50 to 80 ms. So the aim of 60 ms was met in each undisturbed run of those, but there were only three. The smaller charge costs a sparse rebuild less.

# Every path, on sizes that nobody tuned to

We timed each interface again after [the video path had changed](where-a-video-reads-time-goes.md). These are single runs on four busy Zen 3 cores, so only a factor of 1.5 or more means anything.
Figures are µs of servers and gateways for a MiB, from fio in order at depth 6.

| size | read | through `attach`, and its own | overwrite | through `attach`, and its own |
| --- | --- | --- | --- | --- |
| 12 KiB | 11,600 | 11,500 + 3,700 | 50,600 | 49,700 + 9,200 |
| 96 KiB | 3,480 | 3,880 + 1,160 | 10,100 | 10,300 + 1,850 |
| 700 KiB | 2,650 | 2,540 + 880 | 3,920 | 3,550 + 890 |
| 3 MiB | 1,930 | 1,600 + 570 | 2,540 | 3,080 + 980 |
| 20 MiB | 1,670 | 1,630 + 1,100 | 3,560 | 3,170 + 1,520 |

`attach` did not yet lend pages in that table.

| path | cost | against | verdict |
| --- | --- | --- | --- |
| A move of 900 MiB, with no client | 1,360 and 1,560; 1,940 under `perf` | A floor of about 950 | 1.4 to 1.6 times, with a pass that verifies the copy |
| The same in `bench wide`, of 256 MiB | 2,700 to 3,200, and once 7,000 | | It counts all nodes from the order on, for under a second. |
| First writes of 700 KiB | 5,160 | Overwrites, 4,530 | Level |
| First writes of 256 KiB | 6,560 | Overwrites, 3,940 | **1.7 times.** Each allocates, and so takes a thread. |
| Overwrites of 128 KiB at random | 13,000 to 15,600 | 256 KiB at random, 6,800 | **Each costs as much as one of twice the size.** |
| Writes of 1 MiB that begin and end inside blocks | 8,300 | Aligned ones, 4,300 | **Twice** |
| Small reads far beyond the checksum cache | 1.00 bytes from the disk for each | 1.35 with the least `memory` | As designed |
| A backup of 700 MiB, and its restore | 1,830 and 4,150, and 1,870 in the command | fio's reads and first writes | Level |
| A backup of 5 MiB, and its restore | 0.16 s and 0.14 s | | |
| A backup of an empty 12 TiB, and its restore | **5.7 s and 11 s** | | They ask for a map of each GiB. A full one would take hours. |
| `bench wide --sets paths` | | | It passes. A detour's large reads and writes cost twice the direct ones. |
| [Cold video under 64 snapshots](scattered-reads.md#a-second-look) | 3,860 | 1,530 | **2.5 times** |

We mended the stall that the last row showed. The other bold rows need a change to the store's format, or to how it frees space after a crash, or they are rare.
Giving a first write of 256 KiB [a slot that is allocated ahead](allocating-ahead.md#what-is-left) is the most likely to pay.

# Video for each core: the aims, and what stands in their way

Unless it says otherwise, a figure is of `24cb1c81`, on Zen 3 cores without AVX-512. Bold figures miss their aim.

## Beside ca46262b

The two took turns three times on 32 cores, in runs of 2 s of `bench video --size 256MiB --against`. The small requests are from each build's own `bench io`. The host stole 0.3, 1.0 and 0.4 s.

| for each core | `24cb1c81` | ca46262b | ratios | aim |
| --- | --- | --- | --- | --- |
| 1 MiB reads from disk, MiB/s | 725, 695, 782 | 490, 472, 518 | **1.48, 1.47, 1.51** | 1.6 |
| 256 KiB reads from disk | 512, 550, 661 | 318, 342, 380 | 1.61, 1.61, 1.74 | 1.5 |
| 1 MiB writes | 330, 367, 399 | 282, 259, 279 | **1.17**, 1.42, 1.43 | 1.35 |
| The skewed mix of 4 KiB, thousands a second | 7.3, 6.6, 7.4 | 4.3, 4.1, 4.3 | **1.69, 1.60, 1.74** | 2.2 |
| Cached 4 KiB reads | 25.5, 22.9, 26.8 | 7.6, 7.2, 7.5 | **3.36, 3.18**, 3.55 | 3.5 |
| 1 MiB reads from disk with TLS, MiB/s | 552, 495, 561 | 291, 264, 276 | 1.90, 1.88, 2.03 | |
| One stream from the cache, MiB/s in all | **2,175, 2,208, 2,473** | 1,983, 1,831, 2,148 | | 2,860 |

An earlier build had 1.57 in the first row, and [sealing past the cache](sealing-past-the-cache.md) has since gained 1.05 to 1.10 by switches. **So we expected 1.65, and cannot explain the 1.48.**
That earlier figure came from another host, and from each build's own benchmark with no other row before it.

### Frames through a cut

[Noisy runs](where-a-video-reads-time-goes.md#where-it-ended) had suggested that these got later. **They did not.** `104ad3e8` and ca46262b took twelve turns on 32 cores, each at 70% of its own peak. The host stole 1.6 s in all.

| | slowest frame in each run, ms | median | late, % |
| --- | --- | --- | --- |
| `104ad3e8` | 59, 54, 41, 44, 38, 34, 41, 39, 40, 46, 29, 32 | 41 | 0 to 0.3 |
| ca46262b | 62, 59, 61, 45, 69, 62, 40, 57, 48, 43, 38, 55 | 56 | 0 to 3.2 |

Four of the twelve runs still had a frame over 42 ms.

## Beside Vitastor 3.2.3

The setting is [as before](large-requests-and-their-floor.md#beside-vitastor-323), with volumes of 256 MiB. These are µs of all nodes for each request, as medians of five rounds of 2 s, on four cores of a machine whose load was about 110. The host stole 0.3 s.

| load | Vitastor | `24cb1c81` | ratio, and its range | aim |
| --- | --- | --- | --- | --- |
| 4 MiB reads | 10,280 | 5,800 | 1.87 (1.55–2.02) | |
| 1 MiB reads | 2,608 | 1,551 | 1.75 (1.61–1.82) | 1.4 |
| 256 KiB reads | 641 | 528 | 1.24 (0.95–1.35) | 1.2 |
| 1 MiB writes | 5,580 | 3,800 | 1.52 (1.26–1.75) | 1.15 |
| The skewed mix | 125 | 205 | **0.62** (0.50–0.71) | 1 |

Forty minutes earlier, nearly the same build gave 1.53, **1.06** and **0.61** for 1 MiB reads, 256 KiB reads and the mix, on volumes of 128 MiB. So a busy machine does not settle the third row.

`72b691c5` then took the same turns, while the machine's load rose to 330. The host stole 0.8 s.

| load | Vitastor | `72b691c5` | ratio, and its range | again, with 128 MiB and seven rounds |
| --- | --- | --- | --- | --- |
| 4 MiB reads | 10,430 | 6,000 | 1.72 (1.44–1.87) | |
| 1 MiB reads | 2,698 | 1,584 | 1.72 (1.67–1.79) | 1.43; `104ad3e8` had 1.48, and ca46262b 0.91. |
| 256 KiB reads | 732 | 865 | **0.85** (0.82–1.26) | **1.03**; `24cb1c81` and `104ad3e8` had 0.99. |
| 1 MiB writes | 5,520 | 3,777 | 1.41 (1.37–1.65) | |
| The skewed mix | 140 | 370 | **0.38** (0.21–0.44) | **0.58**; those two had 0.58 and 0.61. |

The last column was to see whether the two low figures were a regression, and the builds are level in it. **Of four runs at 256 KiB only one met the aim, so we count it as missed.** We did not trace the 0.38, in which the longest request took 401 ms, against Vitastor's 98.

## The other paths

These are µs of all nodes, in three turns with one client on those four busy cores. Idle nodes count too, which flatters each ratio a little.

| path | cost | against | ratio | aim |
| --- | --- | --- | --- | --- |
| Cold 1 MiB reads under 64 snapshots of single blocks | 4,599, 3,848, 4,381 | 1,425, 1,414, 1,379 | **3.2, 2.7, 3.2**; in another lab 2.0, 2.5, 2.7 | 1.5 |
| 4 KiB reads of a clone four deep | 162, 164, 170 | 108, 113, 114 | 1.50, 1.45, 1.49; in another lab **1.60**, 1.39, **1.52** | 1.5 |
| A move of 256 MiB in `bench wide`, for each MiB | 2,500, 2,500 | A floor of about 1,100 | **2.3** | 1.5 |
| A resync, likewise | 6,800, 6,300 | The same | **6** | 1.5 |
| Small reads spread over 64 GiB, bytes from the disk for each | 1.00 with a `memory` of 512 MiB | 1.34 with 64 MiB | | 1 |
| First writes of 1 MiB | 4,005, 3,596, 2,954 | Overwrites: 2,894, 3,730, 3,268 | 1.4, 1.0, 0.9 | |
| First writes of 256 KiB | 1,466, 1,578, 1,600 | 1,360, 1,151, 1,232 | 1.1, 1.4, 1.3 | |
| Overwrites of 128 KiB at random | 1,354, 1,536, 1,748 | Of 256 KiB: 3,148, 3,279, 2,614 | Each byte costs 3 to 4 times one of a MiB's. | |
| 1 MiB reads through `attach`, with its own 614 to 662 | 2,074, 2,182, 2,317 | Direct, as above | 1.5 to 1.7 | |
| 1 MiB writes through `attach`, with its own 766 to 820 | 4,127, 3,830, 4,062 | 3,283, 3,594, 3,368 | 1.1 to 1.3 | |
| A backup, for each MiB, and the command's | 5,000, 2,188, 2,461; 2,100 to 3,000 | The first took 3 s, and the others under 1. | | |
| A restore, likewise | 5,039, 4,844, 5,117; 1,900 | First writes | 1.4 | |
| TLS, from the first table | | Plain | 1.31, 1.40, 1.39 | It was 1.85. |
| `bench wide --sets paths` | It passes. | | A detour's 1 MiB reads cost 2.4 times, and its writes 1.9. | |

The two copies lasted about a second, and count all nodes from the order on. A resync's includes the server's start. Longer copies by earlier builds took [1.1 to 1.6 times](allocating-ahead.md#what-each-gains) their floor, and we did not repeat those.

## The roofline of a 1 MiB read

These are µs from `perf`, as means of three runs on 32 quiet cores, of the build that first sealed past the cache. [The floors](where-a-video-reads-time-goes.md#the-table) are each step's time alone.
"One stream" is the same read from disk, through one server and one gateway that seldom sleep.

| | three clients, six servers | one stream | floor |
| --- | --- | --- | --- |
| A server: the disk, and pinning lent pages | 52 | 34 | 47 |
| The checksum | 115 | 56 | 61 |
| Sealing | 144 | 98 | 87 |
| TCP | 187 | 164 | 178 |
| Small messages, and waking | 156 | 85 | 47 |
| Our own code and Go's | 183 | 84 | 0 |
| A gateway: receiving | 186 | 157 | 124 |
| Opening | 97 | 79 | 53 |
| Sending: pages, the copy and TCP | 331 | 276 | 242 |
| Small messages, and waking | 49 | 45 | 31 |
| Our own code and Go's | 83 | 58 | 0 |
| **In all** | **1,583** | **1,136** | **870** |

So a read takes 1.8 times its floor, and one stream's 1.3 times.

## What stands in the way of each miss

**1 MiB reads: cold caches, and the copy to the client.** The same code takes 40% longer in the first column than in the second, and the checksum twice as long. We take that for caches that a server loses while it sleeps. On four cores it did so 3.5 times for each read.
[Lending replies to clients](lending-pages.md#clients) would gain 1.05 to 1.19, and is safe only with `MSG_ZEROCOPY`, which none of our networks can time.

**The mix: its messages.** We counted system calls for each request, on four cores.

| | sends | receives | polls | the disk and its cache | context switches |
| --- | --- | --- | --- | --- | --- |
| Servers | 1.09 | 1.82 | 0.85 | 2.4 | 0.60 |
| Gateways | 1.07 | 1.71 | 0.44 | | 0.34 |
| Managers | 0.20 | 0.41 | 0.33 | | 0.34 |

System calls are 46 to 48% of a gateway and of a server. Outside them no function takes over 2.5%, which is copying. [The limit](where-a-requests-time-goes.md#the-roofline) with these messages is about half of what we measure, and [dropping all rounds and confirmations](fewer-rounds.md#what-stands-in-the-way) would only just reach the aim.
We looked for small things, and built none: putting held blocks in place is 2% of a server, growing stacks 1.4% of a gateway, and a fifth of all packets are bare acknowledgements, which TCP decides.

**One stream: the thread that writes the client's socket.** It takes 279 to 317 µs a MiB, and was 70% busy at 2,160 to 2,510 MiB/s. With its copy taken out, which is unsafe, the stream went from 2,741, 2,468 and 2,742 to 3,262, 2,843 and 3,337.
From disk a stream gets only 1,400 to 1,750. [A cure for that](a-convoy-in-one-stream.md) made frames late, and is reverted.

**64 snapshots: 160 reads for each MiB.** Submitting them was 35% of a server, or about 1,500 µs, which is as much as a whole plain read. So this layout cannot get under about 2.
A server also makes 167 calls to ask the page cache, and sleeps 11 to 14 times. Refilling the disk's queue only once half of it is free halved the submissions, and gave 1.05 in each of two runs, but 4 to 6% less in all. We left it out.
Only a new format would do: one slot for all the single blocks that any layer has of a chunk. A read would then be two or three, of about twice the bytes.

**Copies:** see the note above. **Cached 4 KiB reads** are within their runs' spread of the aim.

## What else gained nothing

- A late secondary's large read makes its server use [the gate](giving-way.md), as a small read does. Sparing it that gave 0.98 to 0.99 at 1 MiB, and 1.00 to 1.06 at 256 KiB.

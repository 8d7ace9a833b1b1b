# A convoy in one stream

## The problem

Our figures for [one stream](one-stream.md) were all from the page cache. From disk, 1 MiB reads at depth 16 got only 1,400 to 1,700 MiB/s, where three streams got 2,300 from the same disk.
The gateway and the server each had one processor, which was 70 to 90% busy.

Go polls its sockets only when nothing else can run. So a server that sums and seals 8 MiB reads no new call meanwhile, and its disk stands idle. A gateway that writes them reads none of its client's next requests.
We infer that the requests so move in a convoy. We did not trace one, but polling alone made the stream faster.

## Options

[The gate](giving-way.md) already makes large work wait for a poll, but only while small requests are about. These are from a lab on 32 Zen 3 cores, in three runs.
The host stole 0.1 s in each run of the first two rows, and 19 to 64 s in those of the others.

| option | the stream, MiB/s: without, and with | work for each core |
| --- | --- | --- |
| Four processors held | 1,812, 1,479, 1,497; 2,238, 2,012, 2,182 | The stream's is 0.64 to 0.73. |
| A poll for each MiB while the one processor is over 60% busy | See below | |
| A poll for each MiB, always | 1,483, 1,593, 1,202; 1,714, 1,843, 1,403 | Three streams: 1.05, 0.98 and 0.95 at 1 MiB, and 1.04, 0.97 and 0.89 at 256 KiB |
| A link's reader yields after each large reply | The same; 1,486, 1,443, 1,264 | No change |
| That, and a server sums and seals one read at a time | The same; 1,401, 1,479, 1,267 | No change |

The gate as it is for small requests, with its steps of 256 KiB, gave 0.94 for each core on four busy cores.

## What polling on a busy processor gains alone

A switch changed in the order off, on, on, off, in each of three runs. Each figure is the median of four or five turns of 200 ms.

| | off | on |
| --- | --- | --- |
| One stream from disk, MiB/s | 1,392, 1,741, 1,652, 1,733, 1,468, 1,584 | 1,857, 1,954, 1,966, 1,878, 2,069, 2,407 |
| Its µs for each MiB | 1,252, 1,175, 1,189, 1,154, 1,171, 1,136 | **1,370, 1,351, 1,369, 1,324,** 1,120, 1,124 |
| One stream from the cache, MiB/s | 2,343, 2,257, 2,375, 2,274, 2,461, 2,327 | 2,213, 2,443, 2,407, 2,563, 2,806, 2,578 |
| Three streams from disk, µs for each MiB | 1,478, 1,465, 1,465, 1,725, 1,427, 1,332 | 1,479, 1,515, 1,437, 1,408, 1,314, 1,304 |
| The same, for each 256 KiB | 523, 523, 467 | 491, 521, 478 |

So a stream from disk is 1.21 times as fast, and costs 1.13 times as much for each byte. Its p99 fell from 13–16 ms to 10–13. Loads that leave a processor idle are as they were.
Bytes that pass the gate also [double the processors](giving-way.md#where-the-gate-stands-now) at 75%, which is probably that cost.

## Why it is not in the product

**It made frames late.** `bench video --rows frames-cut` took turns on four cores of a busy machine. These are the slowest frames, in ms.

| build | its runs | those of `24cb1c81` between them | medians |
| --- | --- | --- | --- |
| With it | 66, 55, 46, 45, 53, 51, 65, 57 | 40, 39, 66, 42, 35, 38, 54, 41 | **54** and 40 |
| Its parent | 39, 33, 121, 33, 35, 61, 55 | 67, 32, 28, 42, 44, 54, 58 | 39 and 44 |

Four earlier pairs, on a busier machine, gave medians of 61 and 44. We did not trace it. A cut leaves a gateway a backlog of frames, and so makes it busy just when it should write them out with no pause.
A stall counts for more than one stream's speed, so `72b691c5` reverts `3ee3e13c`.

A node that also has small requests uses the gate anyway. So its streams should have no convoy, and **its frames may be that much later through a cut.** Neither was timed.

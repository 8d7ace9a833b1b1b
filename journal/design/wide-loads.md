# Going wide

## The problem

The loads that were tuned are 4 KiB and aligned 1 MiB requests on a healthy cluster. A studio sends much else. `bench wide` was written to
find the worst gap, and its first run gave the list below. Unless they say otherwise, the figures here are from 2 or 3 s runs on a 32-core Xeon that was
busy with other work, disk included. They show large differences only. Current figures are in `docs/performance.md`.

| first run | what it showed |
| --- | --- |
| Overload | 42 and 10 decisions in two of its four loads, where there should be none. On a later run, 4,172 writes failed with EPERM. |
| Quiet volumes beside one that writes video | p99 went from 3.6 to 125 ms |
| 256 KiB writes, to thin space or not | 129 and 138 MiB/s a core, against 233 and 260 for whole chunks |
| One unit's resync or move, with no cap | 200 to 330 MiB/s |
| Other sizes, unaligned writes, cold reads, detours, `attach`, trim, `nbdcopy`, restarts | Nothing out of proportion |

## Overload took units to one copy

The first run did not print its decisions, and the next four runs had none. They came back with the lab held to four cores: "s3 may write
alone, because s4 has stopped making progress". We suspected a checkpoint holding up the journal. Timing the store showed otherwise. Commits took up to about 110 ms, but
the ops in them had queued for 1 to 2 s. The queue was in order of arrival, so a secondary could work steadily through other servers' writes and
give one primary no answer for the whole of `stall-after`. The resync that followed added load.

| option | result |
| --- | --- |
| Raise `stall-after` | Not tried. The backlog grows with the load, and a hung disk would stall clients for longer. |
| Have the secondary say that its disk is working | Not built. The question can wait behind the same writes on the link, and it does nothing for quiet volumes. |
| Let records of up to 64 KiB pass other units' large ones (`9ed46af`) | Quiet volumes' p99 fell from 124 and 134 ms to 42 and 84. Overload still degraded units, since those writes are all large. |
| **Share the disk between units by bytes** (`d047805`) | Below |

Two labs, one of each kind, ran at once on four cores each and one disk, each with six loads of over a GiB of large writes offered to every gateway. The one that only let small
records pass made 22 degraded-write approvals, and the one that shared the disk made 1. We did not trace that one; the disk had other users. Sharing also covers
small records, so the passing rule went.

It costs a map entry and a sorted insertion for each op. A server with many hundreds of units that are all writing large blocks can still take over a second to go round them.

## A checkpoint stopped every write

We thought that was the end of it, until a quiet EPYC made 55 decisions under the overload of small requests. So the first suspect was guilty too, under another load. Random 4 KiB
writes enter the journal faster than the disk can put them in place. The journal ran to twice its turn, and then one commit on each server waited 9 to 12 s for the checkpoint.
Runs of 2 s on small volumes had mostly ended before that.

| option, 6 s of overload | longest commit | decisions | errors |
| --- | --- | --- | --- |
| Stop at the limit | 10 and 12 s | 44 and 49 | none |
| Past its turn, each MiB of journal waits for 2 MiB of write-back (not committed) | 6.9 s | not counted | 24,429 EIO |
| **Past its turn, a batch waits for up to 0.5 s a MiB, by the square of how far past** (`919c7a6`) | under 0.7 s | 0 and 0 | none |

Tying the journal to the checkpoint's steps looked exact, but a step took anything from 0.3 to 7 s on a contended disk, and writes were throttled from the first byte past the
turn. A delay by the clock leaves no long gap, and ends as soon as the checkpoint does.

It matters at ordinary depths too. In two runs each of 9 s of 4 KiB writes at depth 32, the longest write fell from 1,150 and 2,244 ms to 32 and 34, and decisions from 25 and 40 to none.
The price is p99, which rose from 9 and 13 ms to 19 and 20. Throughput was 20,300 and 25,700 a second before, and 21,200 and 22,800 after.

The brake buys about 11 s on a turn of 64 MiB and 21 s on the largest, so a slower checkpoint still stops writes. Nor does it make the disk faster: one later overload ended with 832 requests
past their deadline. [That has its own page](waiting-is-not-failing.md).

## A writer displaced itself

A connection's handshake asks a server whether its writer has been displaced, and each connection's first write raises that writer's generation. If the question is
answered after a sibling's raise, the answer is yes. The new connection then made a writer of its own, and the client's other eleven got EPERM.

Our first guess was a race inside the gateway, but about 100 rounds of twelve connections on an idle lab never showed it, nor did a simulation of the same. What does
show it, every time, is a lost answer and the question sent again by a detour. Overload may cause that, though we did not trace the original failure. The gateway then
asked again if the generation had moved. [Owners](owners.md) have since replaced the joining of connections, and this with it.

## Writing first writes once

Most video is written to new space. A write that covers only holes destroys nothing, so it can go straight to its slot, as a whole chunk goes to a free one. It
needs two things. The slot must be known while earlier writes to the chunk are still queued, and a replay must spare those blocks from the older writes and trims that the
journal holds. We broke each of five conditions in turn, and `TestCrashes` failed on 3 to 11 of its 12 seeds for each.

`BenchmarkWrite`, first writes at depth 8, two runs of each:

| size | journalled: CPU µs | MB/s | once: CPU µs | MB/s |
| --- | --- | --- | --- | --- |
| 32 KiB | 77, 82 | 221, 236 | 191, 212 | 104, 146 |
| 64 KiB | 116, 133 | 309, 349 | 196, 253 | 174, 285 |
| 128 KiB | 177, 200 | 365, 489 | 223, 254 | 280, 529 |
| **256 KiB** | 296, 318 | 464, 567 | 212, 222 | 700, 1,078 |
| **512 KiB** | 656, 687 | 419, 543 | 224, 270 | 1,099, 1,600 |

Through the whole cluster, on the quiet EPYC, in three runs each, 256 KiB first writes went from 145–364 to 506–529 MiB/s, and from 49–96 to 117–120 MiB/s a core. In the same runs, sharing
the disk took quiet volumes' p99 beside video writes from 118–155 ms to 33–36. The two commits (`216e063`, `66e943c`) differ in other ways too.

A synchronous write that allocates costs about 200 µs whatever its size, so the threshold is 256 KiB. The price is that of whole chunks: the data is not in the page
cache, so its first read comes from the disk.

## Memory after a burst

100,000 units took the 523-process lab from 13 to 27 GiB, and we expected to find fat records. Heap profiles showed 6 MB of routes in a gateway, and 2.5 MB of units in a server with 5,000 copies.
Much of the rest was garbage from creating and filling them, which an idle Go process keeps for minutes. A node that has grown by 6 MiB now collects it when it comes to rest. With 40 servers and
12 gateways, a gateway's own memory fell from 27 to 17 MiB and a server's from 36 to 24. We left the records alone.

Forcing that memory back holds a processor for 84 ms a GiB, long enough to start detours. Leaving it all to Go's own scavenger gave 31 MiB a server. So only up to 64 MiB is forced.

## What is left

- **Overwrites of part of a chunk are still written twice.** Merging with the old chunk into a free slot moves fewer bytes only when the write covers more than two thirds of it.
  Two slots a chunk, with a mask to choose between them, would write any size once, but changes the index and every read. Neither was built.
- **Links are in order of arrival.** A quiet volume's request still waits behind a busy one's large frames between the same gateway and server. [Narrower windows](waiting-is-not-failing.md#quiet-neighbours) did not cure it.
- **One unit's copy takes a chunk at a time**, reading it and then sending it. That reaches the default cap of 200 MiB/s, and a server runs eight moves at once, so we left it.
- **`nbdcopy` into a 1 TiB volume** took 15 s for 1 GiB of data on the EPYC. The same commit takes 1.8 s on the Xeon, so we could not find out why. We guessed that its 8,432 write-zeroes, each a durable
  record, went one at a time. They do not: against nbdkit with 5 ms added to every request the copy takes 1.2 s. The set now also times `nbdcopy` reading the image alone, to tell its cost from ours.
- **Large reads are slower in all than at the baseline**, by a tenth on the EPYC. Adding processors at 40% instead of 85% gave 3,790 MiB/s against 3,500 in one run, for 9% more CPU a byte. We left it.

## The loads, measured

`causeway bench wide --duration 2s`, on the EPYC, with every answer checked. These are single runs of commit `56209a6`, except that rows with a range
are three runs of `215187f`. Loads are on each of three gateways: large requests at depth 8 (32 MiB at 2), small ones at depth 32. "Video" is 256 KiB to 4 MiB at any 4 KiB boundary.

| size | read MiB/s | per core | p99 ms | overwrite MiB/s | per core | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| 64 KiB | 1,233 | 344 | 2.2 | 225 | 75 | 14 |
| 256 KiB | 1,714 | 400 | 6.1 | 311 | 89 | 37 |
| 1 MiB | 2,246 | 437 | 24 | 974 | 226 | 47 |
| 4 MiB | 2,921 | 402 | 76 | 1,333 | 248 | 147 |
| 32 MiB | 2,503 | 467 | 172 | 1,210 | 250 | 268 |
| Video | 3,465 | 366 | 46 | 1,017 | 190 | 134 |

An overwrite of less than a whole aligned MiB is [written twice](../../docs/disk-format.md#writes), and is the largest gap left.

| load | result |
| --- | --- |
| 512 bytes | 130,700 reads or 25,800 writes a second |
| Writes at any byte | 20,600 a second of 4 KiB; 479 MiB/s of 1 MiB |
| First writes to thin space | 4 KiB: 17,500 a second. 256 KiB: 363 MiB/s, 121 a core. 1 MiB: 863 MiB/s, 215 a core. |
| Cold reads | 4 KiB: 40,600 a second, 0.52 ms at depth 1. 256 KiB: 836 MiB/s. 1 MiB: 1,410. Video: 2,173. |
| Writes for 12 s | 4 KiB: 20,400 a second, 65% of that in the slowest second, longest 27 ms. Video: 633 MiB/s, 82%, 590 ms. |
| Quiet volumes' p99, sharing a gateway with a hot one | Alone 2.3–2.4 ms. Beside 32,000 IOPS, 5–8. Beside 1.9 GiB/s of video reads, 19–22. Beside 700 MiB/s of video writes, 36–40. |
| 75 clients of 100 IOPS on one gateway | 4 KiB: p99 2.7–3.0 ms, 0.6–0.7 gateway cores. Editing mix (771 MiB/s): p99 14–17 ms, 1.3–1.6 gateway cores. |
| Resync of one 1 GiB unit, from its server's return | 132 MiB/s; 169 with no cap on the rate. That counts about 2 s before the copy starts. |
| Move of one 1 GiB unit | 175 MiB/s, against the default cap of 200; 284 with none |
| `nbdcopy` of a 1 TiB image with 1 GiB of data (`90e19a4`) | In: 14.7 s, where `nbdcopy` takes 12.7 s just to read that image. Out: 3.1 s. |
| Trim of a whole 2 TiB volume with 65,536 scattered blocks, a GiB at a time | 4.2 s |
| Serving again after SIGKILL, with 1 GiB a server | One server: 0.35 s. Every node: 1.6 s. |

Cold reads stand in for data larger than memory. The benchmark drops the servers' data files from the page cache every 100 ms, and 86 to 100% of the bytes came from the
disk. The servers' checksum caches stayed warm, and the host may cache the virtual disk.

| one gateway and one unit, on the Xeon | 4 KiB read at depth 1, p50 ms | 4 KiB mix, IOPS | 1 MiB read, MiB/s | 1 MiB write, MiB/s |
| --- | --- | --- | --- | --- |
| Direct | 0.17 | 41,300 | 1,093 | 709 |
| Through `attach` | 0.30 | 37,200 | 1,139 | 745 |
| Through a detour | 0.27 | 39,000 | 987 | 737 |
| Degraded | 0.17 | 53,000 | 1,875 | 1,302 |

So one stream from one server falls short of 2 GB/s. A gateway served 1.9 GiB/s of video reads that were spread over servers.

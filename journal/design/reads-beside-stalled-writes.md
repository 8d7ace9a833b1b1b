# Reads beside stalled writes

## The question

With two copies, a write beside a paused server waits about 330 ms for the failover, while [reads are hedged](hedged-reads.md).
Does a client that does both lose its reads too, because what is stalled fills a window or memory of ours?

In the simulation, one connection played frames of 4 MiB from a unit whose secondary was paused. For 300 ms it also wrote to other blocks of that unit,
or made **re-reads**: reads of a block whose write was stalled. Each figure is the slowest frame in ms, the worse of plain NBD and `attach`.

| beside the film | before | with the first form of the rule below |
| --- | --- | --- |
| 300 writes of 4 KiB, or 30 of 1 MiB | 15 | |
| 120 writes of 1 MiB | **122** | not addressed |
| 150 re-reads of 4 KiB, or 6 of 1 MiB | 15 | 15 |
| 600 re-reads of 4 KiB | **114** | 25 |
| 30 re-reads of 1 MiB | **201** | 15 |

We had suspected the writes. But they have windows and flows of their own. It was the re-reads: they must wait for their write, and 8 MiB or 256 of them filled the unit's flow of reads.
With the primary paused they did no harm, since the secondary had not seen the write and answered them.

## The rule

A read that overlaps a stalled write takes no room in a window, and such reads leave half of the flow free. The rest wait in the gateway, unsent.
`gateway/reread.go` has it. With no stalled write, it costs one test for each piece, and one more walk over the pieces for each review. That was not timed.

| option, weighed on paper | why not |
| --- | --- |
| Hold every re-read in the gateway until its write ends | Beside a paused primary, the secondary answers them in 15 ms. |
| Stop counting late reads | They would fill the server's memory for that gateway, which all its clients share. |
| Put re-reads in the flow of writes | One that a secondary answered would pass for progress of the writes, and put off their deadline. |

The first form let a waiting re-read in only when the flow had room, which a steady queue never leaves. It now joins that queue.

**What is left:** a connection may have [64 MiB of requests](nbd-back-pressure.md). Once stalled writes and re-reads hold that, its socket is not read, and its reads wait too.
For a pause, that takes about 200 MiB/s to the stalled units, and a client whose own queue is that deep. Another connection has its own 64 MiB.

## The table

`bench cuts --reads --labs 2 --size 48MiB --trials 2` at `0eabe2fe`, with 16 cores of an AMD EPYC for each lab, at 4,028 requests a second: half of the peak. Each cell has both trials' longest, in ms.
Two trials give no median. `b302a5a5` had one trial of each row afterwards, with no second lab on its disk, so small differences from it mean nothing.

| fault | reads | p99.9 | writes | p99.9 | worst second: reads, writes, all | late frames | most stolen | `b302a5a5`: reads, writes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| None | 30, 35 | 24 | 58, 50 | 45 | 98, 97, 98% | 0 of 539 | 0.4% | |
| `link` | 29, 65 | 28 | 55, 67 | 42 | 99, 97, 98% | 1 of 591 | 0.4% | |
| `server-briefly` | 1,831, 35 | 1,770 | 2,800, 59 | 2,698 | 31, 24, 26% | 117 of 618 | **49%** | |
| `gateway` | 130, 34 | 62 | 402, 47 | 294 | 97, 89, 94% | 19 of 566 | **25%** | |
| `many-to-many` | 3,315, 52 | 2,698 | 6,461, 53 | 3,203 | 36, 18, 21% | 191 of 801 | **53%** | |
| `server-to-server` | 98, 31 | 44 | 137, 49 | 119 | 98, 92, 96% | 2 of 443 | **22%** | |
| `server-killed` | 36, 42 | 24 | 43, 65 | 47 | 98, 97, 98% | 1 of 363 | 0.5% | 36, 36 |
| `server-isolated` | 35, 31 | 24 | 76, 89 | 82 | 99, 98, 98% | 0 of 417 | 0.5% | 76, 77 |
| `server-paused` | 28, 34 | 27 | 355, 339 | 328 | 99, 87, 94% | 0 of 312 | 0.4% | 349, 337 |
| `server-stutters` | 35, 33 | 24 | 133, 124 | 123 | 99, 95, 98% | 0 of 299 | 0.3% | 139, 125 |
| `rack-paused` | 82, 53 | 51 | 392, 394 | 384 | 99, 77, 89% | 13 of 341 | **42%** | 347, 356 |
| `hung-disk` | 82, 33 | 39 | 583, 488 | 549 | 98, 84, 93% | 4 of 465 | **38%** | 282, 524 (52% stolen) |
| `tenth-port` | 95, 33 | 34 | 420, 316 | 355 | 98, 88, 95% | 2 of 454 | **23%** | 348, 345 |

**No row meets all its targets.** Reads were to take 30 ms at the median, and at worst 60 in a cut and 42 otherwise. Writes in a cut were to take 35 and 80.

- The lab misses both medians with no fault. In a tmpfs, with 9% stolen, the control's p99.9 was 21 ms for reads and 27 for writes. So the disk explains much of the writes' tail, and little of the reads'.
- In the rows with nothing stolen, the longest read came at the fault's start in one trial of ten. The 65 ms came 2.5 s after the heal, and both of `server-killed` came as the server returned.
- Where the host stole half, the load was probably above the peak that remained. We did not repeat those rows, so the misses stand.

**Next:** the reads' tail with no fault. One guess, untested: `procs` keeps a node on one processor until it has been short at two looks 20 ms apart, and a burst of large reads is over by then.
Hold gateways at two processors, and compare the control.

## A real player

`scripts/film.py` has fio play and check 24 frames of 4 MiB a second from disk, through each fault above but the hung disk, beside one writer. That is a light load.
In one run on three cores of a busy machine, **1 of 1,729 frames was late**: 57 ms, in the `gateway` cut. It was not traced. The other rows' slowest took 13 to 35 ms.

## Hedges that were checked

The check from outside now counts the reads that hedges answered, in every scenario. `hedge-stutters` had 859 in 3,690 requests, and `video-hedged-reads` 307 in 1,376. No read was stale.

# Where a video read's time goes

## The problem

We had [claimed](large-requests-and-their-floor.md) that a MiB's read was within 1.3 times of its floor, and that only sending with no copy was left.
That floor was the sum of what our passes took, and not of what they need. Timing each alone showed three that were far off: [a copy](a-slow-copy.md), [the cipher](a-cheaper-cipher.md), and [the pages of a link's socket](lending-pages.md).

## The table

This is the build with all three cures, on 32 quiet Zen 3 cores at 3.18 GHz. Three clients read 1 MiB at random at depth 8, through three gateways and six servers on loopback. No read entered the page cache.
The figures are `perf`'s shares of each role's CPU time, as the mean of two runs that differed by 2%. The machine has no cycle counters, so cycles are time multiplied by the clock.

| on the server | µs | cycles a byte | floor, µs | how the floor was counted |
| --- | --- | --- | --- | --- |
| Submitting to the disk, which pins the pages | 33 | 0.10 | 33 | As measured. A huge page is one piece. |
| The checksum | 108 | 0.33 | 61 | Alone, from memory |
| Sealing | 174 | 0.53 | 87 | Alone, with one side in memory |
| Pinning the pages that are lent | 14 | 0.04 | 14 | As measured |
| TCP, with loopback's receiving side | 178 | 0.54 | 178 | As measured, for 17 packets |
| Small messages | 65 | 0.20 | 12 | Three, at 4 µs |
| Sleeping and waking | 78 | 0.24 | 35 | Once |
| Our own code and Go's | 165 | 0.50 | 0 | |
| **In all** | **815** | **2.47** | **420** | |

| on the gateway | µs | cycles a byte | floor, µs | how the floor was counted |
| --- | --- | --- | --- | --- |
| Receiving: the copy | 130 | 0.39 | 72 | Alone, from memory |
| Receiving: the rest | 52 | 0.16 | 52 | As measured |
| Opening | 90 | 0.27 | 53 | Alone, in cache |
| Sending: pages, and the copy | 185 | 0.56 | 108 | The copy alone, to memory |
| TCP, with loopback's receiving side | 134 | 0.41 | 134 | As measured |
| Small messages | 24 | 0.07 | 8 | Two |
| Sleeping and waking | 23 | 0.07 | 23 | As measured |
| Our own code and Go's | 74 | 0.22 | 0 | |
| **In all** | **711** | **2.16** | **450** | |

So a read takes **1.75 times its floor** of 870 µs, and 1.6 times with no profiler running. Rows whose floor is "as measured" may hide more.

On four busy cores, before pages were lent, a server made 22 system calls and 3.2 context switches for each such read. A gateway made 11 and 1.4.

| other loads, µs | passes and copies | TCP and the disk | messages and wake-ups | our own | in all |
| --- | --- | --- | --- | --- | --- |
| 256 KiB reads: server | 69 | 77 | 102 | 97 | 345 |
| The same: gateway | 95 | 58 | 31 | 32 | 217 |
| 300 reads of 1 MiB a second: server | 197 | 272 | 398 | 350 | 1,215 |
| The same: gateway | 375 | 164 | 191 | 188 | 916 |
| 1 MiB writes: both servers | 801 | 544 | 298 | 446 | 2,089 |
| The same: gateway | 362 | 306 | 164 | 220 | 1,052 |

The managers add about 320 to a write.

### Waiting

These are ms at the gateway, from `scripts/phases.py` on four busy cores. Only 1 and 8 traced reads were in the slowest 1%.

| 1 MiB reads | in all | queued at the gateway | on the network | at the server, and of that on disk | replying |
| --- | --- | --- | --- | --- | --- |
| 300 a second: typical | 1.5 | 0.03 | 0.65 | 0.46, 0.33 | 0.36 |
| The same: the slowest 1% | 17 | 15 | 0.2 | 0.07 | 0.3 |
| Depth 8: typical | 12 | 0.8 | 2.9 | 5.6, 5.4 | 2.4 |
| The same: the slowest 1% | 46 | 38 | 1.6 | 3.5 | 1.9 |

At depth 8 the nodes waited for a core about as long as they ran. The slowest reads were queued at their gateways. We think that they were each client's first, which wait for the volume to open, but did not check.

## Each change alone

One quiet lab changed switches every 200 ms. These are ratios of work for each core, as medians of 10 rounds. The [slow copy](a-slow-copy.md) was timed only on busy cores, at 1.04 and 1.03.

| change | 1 MiB reads | 256 KiB reads | 1 MiB writes |
| --- | --- | --- | --- |
| AEGIS | 1.10 | 1.12 | 1.14 |
| Then lent pages | 1.05 | 1.04 | 1.03 |

Five rounds on that machine cost 3 to 50 times as much for each request, as a stall would make them. One of them lent no pages. Each was in the first test after a restart of the whole lab, and we did not trace them.
On busy cores, such restarts stalled reads for 0.4 and 4 s with no page lent. Under steady load there, the longest read took 103 and 119 ms with lending, and 122 and 223 without. One earlier pair had given 170 with it and 73 without.

## What gained nothing

| lead | 1 MiB reads | 256 KiB reads | why, we think |
| --- | --- | --- | --- |
| Checking and sealing each 16 KiB in turn, in the disk's buffer | 0.98 | 1.02 | The kernel's copy then misses the cache instead. |
| That, prefetching the next 16 KiB while sealing | 1.03 | 1.07 | It is within the noise, and would tie the store to the link. |
| That, and one system call for the whole body | 0.98 | | |
| Sending 1 MiB at a time; 128 KiB | 1.02; 0.96 | 1.02 | |
| Receiving 64 KiB at a time; 128 KiB; 1 MiB | 0.96; 1.00; 1.00 | 0.96 | |

A range that is read twice enters the page cache, and so does every sixteenth miss after that. It costs our benchmarks, which reread their volumes, 4 to 6%. We left it, since it serves real rereads.

## Where it ended

`48c9111a`, with two unused switches, took turns with ca46262b on 32 Zen 3 cores, in runs of 2 s of `bench video --size 256MiB --against`.
**The host stole 69, 24 and 5 s** in the three runs of 85 s, so only the last says much.

| for each core | ratio in each run | aim |
| --- | --- | --- |
| 1 MiB reads from disk | 3.07, **1.58**, **1.42** | 1.6 |
| 256 KiB reads from disk | 2.89, **1.48**, 1.77 | 1.5 |
| 1 MiB writes | 1.53, 2.16, 1.52 | 1.35 |
| 1 MiB reads with TLS | 1.82, 1.80, 1.82 | |

In the last run, TLS cost all nodes 1.18 times as much, and in the others 1.68 and 1.40. One stream carried **1,953, 1,697 and 1,955 MiB/s**.

**Stalls are not settled.** Through a cut, at 70% of each build's own peak, the slowest frame took 848, 121 and 45 ms, against ca46262b's 301, 43 and 57.
`dae66154`, which has none of these changes, took 32, 179 and 67 in the runs between. Six kinds of trial of `bench cuts` on busy cores, two or three of each, gave 22 to 80 ms with lent pages and 19 to 77 without.

### Beside Vitastor 3.2.3

The setting is [as before](large-requests-and-their-floor.md#beside-vitastor-323), with volumes of 256 MiB, on four cores of a machine whose load was 16 to 34. The host stole 1 s.
These are µs of all nodes for each request, as medians of five rounds of 2 s. Neither had TLS for its clients, since Vitastor's NBD server has none.

| load | Vitastor | `2c385dac` | ratio, and its range | aim | before |
| --- | --- | --- | --- | --- | --- |
| 4 MiB reads | 7,804 | 4,838 | 1.57 (1.42–2.23) | | |
| 1 MiB reads | 2,751 | 1,638 | 1.59 (1.52–1.83) | 1.4 | 1.26 |
| 256 KiB reads | 628 | 561 | **1.05** (1.00–1.23) | 1.2 | 1.01 |
| 1 MiB writes | 4,980 | 3,297 | 1.48 (1.42–1.55) | 1.15 | 1.26 |
| The skewed mix | 112 | 180 | **0.60** (0.56–0.71) | 1 | 0.63 |

Vitastor's 1 MiB reads cost 2,014 last time, so the machine differed too. It sends replies to its clients as we did, and may suffer from the same slow copy.

## What stands in the way

- **Memory, not arithmetic.** The five passes take 687 µs, and would take 381 alone. On loopback each reads or overwrites lines that another core has just had.
  Sealing with stores that pass the cache by gave 1.05, 1.02 and 1.04 for reads on 32 cores, and 1.05 for writes. It is the next thing to build. Opening so gave 0.96 to 1.01.
- **The copy to the client,** which is a quarter of a gateway. Lending it gave 1.10, but [cannot be made safe](lending-pages.md#clients) without `MSG_ZEROCOPY`, which no network of ours has let us time.
- **At 256 KiB, the request itself.** Messages, wake-ups and our own code are 47% of it. The read's confirmation is two of its four messages, and dropping that had bounded the gain at 1.10.
- **One stream** carried 2,110 to 2,330 MiB/s, where the aim is 2,860. Neither four processors held (2,310), nor ignoring the client's window (2,240), nor GCM (2,410), nor copying (2,290) moved it.
  The one thread that writes the client's socket takes about 320 µs a MiB, so it could reach 3,100 only if it never waited.

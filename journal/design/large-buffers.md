# Large buffers, and a write's mark

## The problem

Buffers of 256 KiB or more only asked for huge pages. Go had often touched that memory already, and a `sync.Pool` drops its buffers whenever the number of processors changes. So many lay on small pages, and each new one had to be cleared.
A prototype that cut them from whole huge pages saved CPU, but lost 13% of the total for 1 MiB reads, for no known reason.

## Why the total fell

Our first guess was that the disk is slower with them. It is faster: 1 MiB is one request and not two, and plain direct reads went from 990 to 2,080 MiB/s.

Then we submitted 16 such reads at once, three times. With small pages they ended one or two at a time, from 1.8 ms to between 11 and 16 ms. With huge pages **all 16 ended together**, at about 8 ms.
This virtual disk seems to report only once it has done all that is in its ring, and small pages fill that ring with one request. So the disk and the processors now take turns, where they overlapped.
Cached reads lost nothing, which fits. We expect no such loss from a disk that reports each request, but had none to try.

## Options

Ratios are to the old pool, as work for each CPU second and then in total. They are from two sets of 5 and 7 alternating runs on four busy cores of a Xeon (Emerald Rapids).

| | a stack that keeps its buffers | **a stack of whole huge pages** | the latter on a Zen 3, median of 3 noisy pairs |
| --- | --- | --- | --- |
| 1 MiB reads from disk | 1.01, 1.00; 0.93 | 1.02, 1.04; **0.86, 0.88** | 1.07; **0.94** |
| 256 KiB reads from disk | 1.00; 1.00 | 1.10; **0.91** | 1.15; 0.99 |
| 1 MiB cached reads | 1.04; 1.01 | 1.04; 1.00 | |
| 1 MiB writes | 1.13, 1.05; 1.21, 1.10 | 1.12, 1.11; 1.26, 1.16 | 1.00; 1.01 |
| 256 KiB overwrites | | | 1.19; 1.26 |

It is a trade on such disks. We took it, since the aim is work for each core, and six servers shared the one disk here.

One buffer keeps its whole region of 8 MiB from the collector. So buffers come from the oldest region that has one, and a region that lends none between two collections is dropped whole.
Spare memory thus lasts as long as in the pool, and `memory` bounds it only as it did that: through the requests that it admits.

## The mark

`maphash.Bytes` starts afresh for each 128 bytes, and was 17% of a gateway's time for 1 MiB writes. `maphash.Comparable` takes a string in one run.
A gateway's cost for a MiB went from 945 to 873 µs, in five alternating runs in which only the servers had another change.

## Cold memory

With 8 MiB under way, a body is opened into a buffer that no cache has. The cipher prefetched only its input. These are µs to open a MiB on the Xeon, in three runs:

| | input prefetched | output too |
| --- | --- | --- |
| Cold, 512 bits | 182, 213, 215 | 151, 153, 166 |
| Cold, 256 bits | 205, 209, 240 | 186, 200, 208 |
| Hot, 512 bits | 104, 105, 130 | 108, 110, 115 |

Under 1 MiB writes, opening fell from 25% of a server to 19%.

The checksum also finds its data cold. A link's reader that yields after each large body took that from 9% of a server to 6%. But the whole gained 1.01 (0.96–1.19) for writes and 1.00 for reads, so we dropped it.

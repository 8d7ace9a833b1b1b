# Overwrites of 64 to 256 KiB

## The problem

An overwrite under 256 KiB goes through the journal, and so reaches each disk twice. It is copied three times and checksummed three times. The store is 45% of a server under such a load, with no one part over a sixth.
The plan was to [stage](overwrites-once.md) them from 128 KiB.

## Staging them all

These are the store's µs for a write in `BenchmarkWrite`, in two alternating runs on a busy EPYC (Zen 3).

| | journal | staged |
| --- | --- | --- |
| 128 KiB in order, depth 8 | 298, 238 | **134, 144** |
| 64 KiB in order, depth 8 | 147, 184 | **126, 119** |
| 128 KiB in order, depth 1 | 448, 374 | 483, 505 |
| 128 KiB at random | 304, 254 | 251, 354 |
| 64 KiB at random | 180, 180 | 214, 205 |
| 128 KiB onto holes | 294, 300 | 360, 411 |

Only a deep stream gains. At depth 1 the second sync doubles the wait, and at random the join writes the blocks again.
So a short overwrite is staged only if it continues a stream that had several under way in the chunk before. A disk whose syncs take 8 ms keeps the journal; that is argued, and was not timed.

## What it gains

These are ratios of work for each core, of servers and gateway, under fio through NBD, which already joins the writes that arrive together.

| overwrites in order | three runs on 32 cores | three on four busy ones, with Reno | disk bytes for each byte |
| --- | --- | --- | --- |
| 128 KiB, depth 32 | 1.12, 1.25, 1.22 | 1.16, 1.18, 1.10 | 2.8–3.3 to 2.1–2.7 |
| 128 KiB, depth 4 | 1.18, 0.98, 1.14 | 1.04, 0.86, 1.02 | 4.0–4.2 to 2.7–4.0 |
| 64 KiB, depth 8 | 0.99, 1.02, 0.98 | 1.09, 1.02, 1.23 | 3.8–4.6 to 2.7–2.9 |

So the CPU gains little except at depth, and the disks write up to a third less. **Random overwrites of 128 KiB gain nothing.** The format is unchanged.

## A stall that was not ours

All these loads had a p99 of 60 to 90 ms, with the change and without, where 32 KiB and 256 KiB had under 10. We suspected the checkpoint's brake.
But `ss` showed fio's own socket with 500 KB unsent, nothing in flight, an open window, and no send for 48 ms. Its congestion control was BBR, this machine's default.
With Reno on the client the p99 was 15 to 24 ms, and depth 32 went from about 170 MiB/s to 330. We did not find what in BBR's pacing does that.

## What is left

Putting a journalled overwrite in place through the cache, and writing it back, is 23% of a server. A direct write would be about 5%, but [had gained nothing](store-cost-of-a-write.md#overwrites-of-part-of-a-chunk-were-written-twice) that could be measured.

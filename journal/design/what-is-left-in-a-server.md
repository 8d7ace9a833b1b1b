# What is left to gain in a server's store

## Large requests

These are shares of a server's profile, on four busy cores of an EPYC (Zen 3). The floor is what no design avoids: one checksum, one request to the disk, and for a write the journal's sync.

| | the store and the disk | its floor | the rest of a server |
| --- | --- | --- | --- |
| A read of 1 MiB from disk | 15% | 12%: checksum 7, submitting 4.5 | Sealing and sending are 55%. |
| A read of 256 KiB | 19% | 13%: checksum 5, submitting 8 | Sending is 31%, and polling 10%. |
| An overwrite of 1 MiB | 19% | 12%: checksum 5, submitting 5, the journal 2.6 | The cipher is 30%, and the sockets as much. |

A MiB's checksum takes about 95 µs as it comes from the disk, where the multiplications alone would take 45. fio needs 75 µs to read a MiB.
The store copies no byte on these paths, and no function of its own is over 1%. So a perfect store would gain 3 to 7% of a server, and we changed nothing.

One cost is left out of the first row. A range that misses twice enters the page cache, which about doubles that read's cost to the server, and so does every sixteenth miss after that.
Offering it less often would gain up to 4% in our own benchmarks, which read their volumes again and again. A busy range that had been evicted would pay for that, so it stays.

## Backups and restores

No code of a server's is theirs alone. In one run of each, a restore cost servers 2,500 µs a MiB, and fio's first writes 2,860. Before [allocating ahead](allocating-ahead.md) and the cheaper cipher, it cost 3,110.
A backup cost 1,720, and fio's reads 1,110. Its profile has the same store in it, with more polling. We take it that the command's pace leaves servers less to batch, but did not show that.

## Writing small blocks once

A build that commits a small overwrite and never puts it in place loses data, and shows the most that a log-structured store could gain.
In three alternating runs on 32 cores, a random 4 KiB write took 173, 175 and 128 µs in it, against 176, 176 and 139. That is **1.01 to 1.09**. One run on four busy cores gave 1.18.

A real one needs an index entry for each block, and cleaning. It would also turn later reads of video into [scattered ones](scattered-reads.md), at 7 µs a block. So it was not built.
Its p99 was better: 5 to 6 ms, against 10 to 15.

## First writes of small blocks

Above a snapshot, most small writes are first writes. One cost 1.7 to 2.4 times an overwrite. Much of that was of this machine's ext4, which has no journal, so that each must allocate first.
A build that does not allocate, as on a sound file system, gave 1.47 in one run.

| change | gain alone, three runs |
| --- | --- |
| A small allocation keeps its processor while the disk is quick, as a write into the cache does | 1.22, 1.03, 1.16 |
| A new slot's checksums are saved once, and not after a blank line | 1.06, 1.02, 1.05 |

They now cost 1.8 times an overwrite here. What is left is mostly Linux's: a new page, a new extent, and two writes into the cache.
Holding them in RAM like overwrites would make the same calls later, and [had gained nothing](store-cost-of-a-write.md#what-did-not-help).

## Joins

A join now reads its blocks past the cache. Random overwrites of 256 KiB gained 1.22, 1.27 and **0.86** from that. The last run was the quietest, so the gain is not shown.
It stays because the cache is then spared blocks that are about to move.

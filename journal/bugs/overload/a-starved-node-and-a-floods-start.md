# A starved node, and a flood's first moment

Two checks, which changed no code.

## A starved node shares fairly

On too few cores, one stream had once got 12 of its 2,016 reads. To see whether that was over, twelve streams of 72 reads of 256 KiB a second, and four clients of 200 small requests, used one gateway of a real lab.
For 10 s, one process was stopped for 4.5 ms in every 5 or so. Each figure is one run on four busy cores, and every answer was checked.

| starved | reads that each stream got in 9 s, of 648 | small requests, of 1,800 | the longest wait once sent, ms | all had caught up after, s |
| --- | --- | --- | --- | --- |
| The gateway | 231 to 252 | 1,760 to 1,800 | 968 | 1.75 |
| A server | 648 to 649 | 1,778 to 1,827 | 72 | 0 |
| A process with three disks | 648 to 649 | 1,778 to 1,827 | 238 | 0 |

The streams had depths of 4, 8 and 16, and still got equal shares. The gateway's `/healthz` went on passing, since [its rule](../../design/slow-gateways.md) needs most requests to wait over a second. These clients kept their backlog to themselves.

## `TestTable` has a long tail: still open

It failed once, and the failure's text was not kept. It allows a stream to be 250 ms late. In 95 more runs it did not fail, and the latest stream was typically about 70 ms late. But two runs had 205 and 234, so that limit is the likely one.

Forty of the runs recorded each stream in tenths of a second. In the six worst of those, the peak, of 88 to 113 ms, came within 400 ms of the flood's start, and all but one within the first 200. It was nearly always a stream of writes. The three that were latest of all also had 138 to 170 searches for a detour, where the usual run has about 100.
We think that it is the start: each greedy client's first request passes for light, and no server has yet told the others to yield. Neither of the runs over 200 ms was among those recorded, so that is not shown.

**Set `GOMEMLIMIT` before you loop this test.** A run holds 4 GB, nearly all of it simulated disks, and the last run's outlive one collection. With `GOGC=200` and no limit, five runs took 30 GB. Three runs left 4.2 GB alive, so nothing leaks.

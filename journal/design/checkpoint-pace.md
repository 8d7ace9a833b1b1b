# Checkpoints without bursts

## The problem

With no fault at all, a real disk gave stalls of up to 100 ms. Of 166 small requests that took over 10 ms, 146 overlapped a checkpoint, which ran for 3% of the time:
its bursts of 512 blocks stood ahead of the journal in the disk's queue. The journal also grew by writing up to 4 MiB of zeros inside a commit, which took 9 to 111 ms.
The collector, the processor governor and huge pages were each switched off in turn, and were not the cause.

## Spreading the checkpoint

A checkpoint now writes 32 blocks at a time, over two thirds of the last turn, and sooner if the journal fills faster than that. In a prototype, on a disk capped at 3,000 operations a second,
a median second's worst request fell from 28, 79 and 67 ms to 4, 6 and 4. Steps that grew with the load, to wake fewer threads, saved nothing that we could measure.
Steps that are due within 40 ms now follow each other at once, for the same reason: pacing [costs small writes some CPU](video.md#why-small-requests-had-grown-dearer).

## Filling the journal

| option | result |
| --- | --- |
| Smaller steps inside the commit | Each costs a sync. At 256 KiB, every large batch paid two. |
| Fill the current file in the background | Not built. ext4 locks a file for a write that extends it, so the commit would wait all the same. |
| **Fill the free file in the background, and turn early when only that has room** | Chosen. A commit still fills a new store's first MiB, or when it outruns the filling, in steps of 32 of its own size. |

## What failed

The first version made evenly slow disks look hung. With syncs of 0.6 s, the simulation approved degraded writes in at least a quarter of its runs, and sometimes failed requests.
We blamed the turn's wait for a step of zeros, and removing that changed nothing. What cured it was to end checkpoints sooner: one made thirteen syncs in a row after its last spread write, and
the journal filled meanwhile. Its nine data syncs now run side by side, and the spread leaves out the time of eight syncs. Then 32 runs in a row passed.

# Overload took healthy units to one copy

**Found by** the project's own labs, with every server's port throttled.

**How it showed.** `TestEvenlyOverloadedPortsCostNoCopy` chokes every server's port to 256 KiB/s for 8 s. Ten runs had 10 to 19 degraded-write approvals.

We had blamed the rule for copies that make no progress. The decisions showed three causes, and that one was the rarest.

| cause | fix | runs with an approval, with this fix and those above |
| --- | --- | --- |
| When the overload ends, the queues empty one after another. The first servers passed trials against the last, which were dropped as slow. | A server whose own port has lately been full bears no witness about links. Disks had that rule already. | 2 of 5 |
| A server whose packets still came, while ours waited in its queue, was taken for deaf and marked `down`. | A recall also says whether packets to it wait in a long queue. If so, it has a full port. | see below |
| A follower answered nothing for 3 s. | A server whose own port is full waits for half the `deadline`. | 1 of 24, then 0 of 12 |

**What failed.** The last rule first applied only to followers that were still heard. Behind one's own queue nobody is, which left that 1 run in 24. Without the second rule, 3 runs of 12 had a false `down`.

**Cost.** For some 10 s after its own port was full, a server waits 7.5 s for a hung partner, not 1 to 3 s, and helps to name no slow link. A server that goes deaf within 10 s of having a long queue is dropped as stalled, not at once. Neither was measured.

**What remains.** Queues that are longer than half the `deadline` still cost copies, since a request must have time left to be served by one. The test's deadline is 2 minutes. With the default, 1 run of 8 lost a copy: `TestQueuesOfHalfTheDeadlineCostNoCopy` is expected to fail at times.

All disks can also [turn slow in one step](weakened-tests.md) to 0.6 s a sync, and cost no copy. In an earlier trial, a step to 4 s did in 5 runs of 20. That is longer than a hung disk is waited for, and nothing tells the two apart.

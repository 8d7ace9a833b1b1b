# Overload took healthy units to one copy

**It was fixed in the end by [one rule at the leader](../../design/behind-a-queue.md).** Only the first of the five fixes below stands. The other four [made clients fail](deaf-server-among-full-ports.md), and were undone.

**Found by** the project's own labs, with every server's port throttled.

**How it showed.** `TestEvenlyOverloadedPortsCostNoCopy` chokes every server's port to 256 KiB/s for 8 s. Ten runs had 10 to 19 degraded-write approvals.

We had blamed the rule for copies that make no progress. The decisions showed five causes.

| cause | fix | runs with an approval, with this fix and those above |
| --- | --- | --- |
| When the overload ends, the queues empty one after another. The first servers passed trials against the last, which were dropped as slow. | A server whose own port has lately been full bears no witness about links. Disks had that rule already. | 2 of 5 |
| A server whose packets still came, while ours waited in its queue, was taken for deaf and marked `down`. | A recall also says whether packets to it wait in a long queue. If so, it has a full port. | see below |
| A follower answered nothing for 3 s. | A server whose own port is full waits for half the `deadline`. | 2 of 40 |
| Servers asked about silent partners and were refused, which had witnesses send both a large echo. The first to recover passed that, and the last failed. | A server whose own port is full suspects nobody. | see below |
| A secondary found its primary silent before its own first late packet had come. | If the leader sees a long queue on its link to the asker, witnesses must agree, unless the partner reports a bad disk. | 0 of 140 |

**What failed.** The third rule first applied only to followers that were still heard. Behind one's own queue nobody is, and 1 run of 24 lost a copy. Without the second rule, 3 runs of 12 had a false `down`.
The last rule first needed queues at both ports, but the leader may have had no late packet from the partner either.

**Cost.** For some 10 s after its own port was full, a server waits 7.5 s for a hung partner, not 1 to 3 s, and helps to name no slow link. It leaves a silent partner to the others' requests or reports; `TestADeathAmongFullPortsFailsNoRequest` checks that this is in time. A server that goes deaf within 10 s of having a long queue is dropped as stalled, not at once. None of this was measured.

`TestAnOverloadOfPortsThatOutlastsTheDeadlineCostsNoCopy` has the default deadline, and 20 s of overload. On real processes, ports of 20 MiB/s cost no copy, as before. At 256 KiB/s an independent tester (a model) saw copies dropped in 2 runs of 2, with all five fixes.

**What remains.** With the first fix alone, the 20 s overload cost copies in 190 runs of 191, and the 8 s one in 25 of 194. Both tests are expected to fail for that. They still allow no `slow` verdict, and had none.

All disks can also [turn slow in one step](../operators/weakened-tests.md) to 0.6 s a sync, and cost no copy. In an earlier trial, a step to 4 s did in 5 runs of 20. That is longer than a hung disk is waited for, and nothing tells the two apart.

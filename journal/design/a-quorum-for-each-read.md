# An only copy asks a quorum at each read, and has no lease

**The problem.** The [lease against clones](../bugs/operators/gateway-was-cloned-with-its-server.md) had made four things worse than they were at c42e6f0d. An independent tester (a model) showed the last two on real processes.

1. It rested on the rates of two clocks.
2. A crashed only copy waited 6 s more.
3. If every answer took over 5 s, the copy gave `EIO` for good.
4. Managers in reach granted nothing if one had restarted and did not vote, or if their disks hung.

**The rule.** A write already waited for a quorum. Now a read does too, for a question that was sent after it arrived. `replica/quorum.go` has the argument. The lease, its renewals, the wait and their part of the log are gone.

A manager no longer waits until it has applied its log. It notes each `Join` as that is appended, or read from its disk, and refuses that server until the entry is applied or replaced. So it needs neither a vote nor a working disk.

| what the 6 s had hidden | now |
| --- | --- |
| A voter could look for a later process, be asked by it, and only then keep the receipt. | It looks again afterwards. |
| Managers could keep receipts between giving their floors and the `Join`. | A crashed server with an only copy asks for the floors again. |

Both were found by reading, and neither race has a test.

**Slow or silent.** A primary must refuse within 3 s, or its gateway puts off the deadline. But a refused read starts again, so it would never be answered by a quorum that takes longer.
So the copy waits 3 s and twice as long as answers have lately taken. After a slow answer it asks again at once, so that an outage is soon forgotten.

| an only copy at 65% packet loss, for 100 s | median read, s | median write, s | runs with an `EIO` |
| --- | --- | --- | --- |
| The lease | 0.4 to 0.5 | 1.6 to 2.3 | 0 of 4; 1 of 8 earlier |
| One question in flight | 2.3 to 4.6 | 2.0 to 3.5 | 1 of 4 |
| Up to eight, 200 ms apart | 2.0 to 3.4 | 0.01 to 2.7 | 1 of 8 |

Eight gain little, and would multiply the calls to a fleet that is short of CPU. So there are two. A repeated read now [counts from its first arrival](../bugs/links/a-resent-read-waited-for-a-new-quorum.md).

**Tests.** `TestAnOnlyCopyAnswersNoReadOnAQuorumsEarlierWord`, `TestAnOnlyCopyIsServedThoughEveryQuorumIsLate`, `TestAnOnlyCopyServesOnTheWordOfManagersThatCommitNothing`. The first and third fail with their rule taken out.
`TestAManagerRefusesAReplacedProcessBeforeItHasStoredThat` and `TestARestartedManagerStillRefusesAReplacedProcess` guard the refusals.
The tester's script for the fourth now passes in both forms, and `cloned-machine-with-gateway-diverges` still does.

**Cost.** An only copy's reads take [one more round trip](../../docs/performance.md#guarding-against-clones), and are as slow as its writes under heavy loss. A manager whose disk was put back, and that has yet to hear a leader, can agree to a process that was replaced.

## An only copy with no quorum: still open

c42e6f0d served an only copy to any gateway that reached it. One that reaches neither most managers nor most gateways now gives `EIO` (`TestAnOnlyCopyIsServedThoughItReachesOnlyItsGateway`). With two gateways, one of them down, it needs most managers.

**An attempt, not kept.** Half of the gateways were enough. On real processes `cloned-machine-with-gateway-diverges`, which has two, then read old data after the clone's write.
A tie-break by the lowest ID only chooses which gateway's clone does that. One by any manager loses to a cloned rack. Neither was built.

No rule gives all three of these, for a server and a gateway that reach nothing else:

1. If the cut just stands, they serve.
2. If they lost power instead, and boot again, they serve with no operator.
3. If they run on while their clones boot, one side stops.

In the third, the originals get the messages of the first, and everybody else those of the second. Errors in the first are the least harm.

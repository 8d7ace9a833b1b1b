# A server that was cloned together with a gateway served beside its original

**Found by** an independent tester (a model), on real processes. b302a5a5 and c42e6f0d have it.

**How it showed.** A server with an only copy and a gateway are cut off together and run on. Clones of both are booted, as when a hypervisor restarts an isolated machine elsewhere.
The clone acknowledges a write, and a later read through the original gateway gives the old data. `status` shows nothing unavailable.

**Cause.** [A server's clone](../copies/clone-passed-for-a-reboot.md) waits until every gateway has heard of it. The gateway's clone answers for that gateway, though the earlier process runs on.

**Why it was left open at first.** Call the server and the gateway the island, and take two histories.

1. The island loses power, and starts again from its disks. The unit must be served again with no operator.
2. The island is cut off, and runs on. Its clients must go on, since an outage of the managers looks the same from there.

Cut the island off and boot clones outside, and each side sees one of those. The wrong guess was in the second: an outage of the managers does not look the same, since the other gateways still answer.

**Fix,** from level 7. A quorum stands in for an only copy's partner: most managers, or most gateways, that know of no later process in its name. The lease described here was later [replaced by a quorum for each read](../../design/a-quorum-for-each-read.md), which ended its use of clocks, its 6 s, and both stops that a tester found.

| rule | without it alone |
| --- | --- |
| An only copy serves only if a quorum answered a question sent in the last 5 s. | The original serves for ever. |
| After a crash, an only copy stays contested for 6 s after every gateway has heard. | The original reads old data after the clone's first write. |
| Its write is acknowledged, or read, only once a quorum keeps the receipt. | For the lease's last seconds, the original acknowledges writes that its clone lacks. |

The plan had only the first two. The third follows from a clone whose disk is copied at the moment of the cut.

| other way | why not |
| --- | --- |
| Ask an operator whenever a gateway's stop was not recorded | Gateways store nothing, so each power cut would need a person. |
| A lease from the managers alone | Service would end with them. |
| Leave out gateways that are down | The few on one side of a cut could pass for most. |
| Let the new process time the 6 s | One that stopped in order meanwhile would hand its successor no wait. |
| Confirm each read with a quorum too, and use no clock | With no managers, each batch of reads would ask 120 gateways. |
| The same lease for pairs | It was [built and undone](../../design/a-lease-for-pairs.md). |

Only the last was run.

**Tests.** The tester's script, `cloned-machine-with-gateway-diverges`, fails on c42e6f0d, and the original now gives `EIO`. `sim/copies/quorum_test.go` and the transcript `replica/testdata/quorum` have the rest.
The lease, the wait and the receipts were switched off in turn, and each time stories failed. Three older tests wrote to an only copy that reached one gateway of three, and now give it two. A fourth allows for the 6 s.
The scenario `old-copy-witnesses-dead-before` left two gateways of four and no manager, and failed in CI. It now has five.

**What went wrong on the way.** A write could wait 5 s for a quorum without being refused, which a gateway takes for work. And the longer wait brought out [a late error](../links/forwarded-request-earned-a-whole-deadline.md).

**Cost.** An only copy serves 6 s later after its server's crash. One that reaches neither most managers nor most gateways gives `EIO`, though its gateway has a route; of two gateways, that takes both.
Its writes take one more round trip. A server spaces those by 20 µs for each node, which is 10 ms in a fleet of 500, or 24 ms if it must ask 120 gateways. That size was not run. Pairs pay nothing.

The builds ran in turn on four cores of a busy machine, in a tmpfs. One client wrote 4 KiB at a time to 2 servers with 3 gateways. The last row is `causeway bench cuts --size 48MiB --labs 1 --trials 1 --iops 300 --small --servers 18 --rows rack-isolated`. No request failed.
The new build has other fixes too. By the code, 100 ms of the stall at the pause is the lease's, and a second is the wait for managers that guards against snapshots. They were not timed apart.

| ms | c42e6f0d | `95cd61bf` |
|---|---|---|
| Stall as the partner is killed | 34, 44, 32 | 54, 49, 49 |
| An only copy's median write | 0.3, 0.6, 0.6 | 4.0, 2.6, 0.7 |
| Stall as it is killed and started | 204, 280, 218 | 6,476, 6,270, 6,227 |
| Its stall as all managers are paused | 18, 6, 7 | 1,107, 1,106, 1,103 |
| Its median write from then on | 1.0, 0.7, 0.6 | 1.2, 1.4, 1.5 |
| Stall as a rack of 6 servers among 18 is isolated | 96, 77, 66 | 110, 143, 101 |

An independent tester (a model) then showed that managers in reach may grant nothing. With a rack and one gateway of two dead, a second manager restarted, and only copies gave `EIO` until the third was back. Managers with hung disks did the same.
The stop was kept at first. A manager that does not vote may have forgotten a later process, and one gateway of two is exactly the island of this bug.

The same tester found that at 65% packet loss an only copy gave `EIO` in 4 runs of 8, against 1 of 8 at level 6. Each renewal waited for the last, so two answers of 2.5 s lapsed the lease.
They now overlap, and `TestSlowRenewalsLeaveNoGapInTheLease` failed before. The script then logged no lapse in 8 runs. One request failed in one of them, for a cause that was not found.
Answers that all took over 5 s still stopped the copy.

**What remains.** Each case has the two histories above, and in the second the island must be served.

- Two current copies are cloned with a gateway. `TestBothCopiesAreClonedWithAGateway` shows it. Such an island has a route.
- An only copy is cloned with most gateways, or with a gateway and most managers. Such an island is what is left of a cluster that has lost the rest.

# The log lacked more than a server's last 2 s of writes

The first fix was [undone](../links/held-write-spent-its-deadline.md), and the simulation then found 4.1 s. The lag is now [bounded again](#bounded-again).

**Found by** [an earlier measurement](../../design/floors-and-receipts.md#getting-heads-to-the-log) in one process, which gave no usable figure. It was now measured on real processes.

**How it showed.** With 396,006 units on a busy machine, a write reached the log up to 5.2 s after its acknowledgement. The manual said 2 s.
Those writes are the ones that are lost unnoticed if every copy is put back and the gateways restart.

**Cause.** Nothing enforced the figure. It was the sum of two periods and a commit, on managers with time to spare.

**The fix that was tried.** A report numbers its floors, and the server asks the leader which number is committed. While its oldest unlogged acknowledgement is 2 s old, it holds back the later ones.
A write can still take longer than 2 s to reach the log, but the writes that the log lacks span no more.

Clients must go on without a leader, so nothing is held while the leader has been silent for 1 s, in a new leader's first 2 s, or once the log is 10 s behind.
On a machine so starved that the leader is silent for that long, the bound therefore does not hold.

Its tests went with it.

## Why the bound cannot hold

While the managers cannot commit, a write is either acknowledged, and the log lacks it, or it waits. Their fault can outlast any deadline, and clients must go on through it.
So the log's lag has no bound that does not stop clients.

## What was done instead

The lag matters only when a server returns on a disk that was put back. The leader already committed the floors that it had heard before it admitted that server. But if the leader changed, they were lost,
and a slow log often changes its leader. Servers report to every manager, so now every manager keeps the floors that the log lacks, and the next leader commits them first.
A write is then missed only if that manager had not heard of it, or has restarted since, which was [narrowed later](floors-lost-at-a-managers-restart.md). No write waits.

The test is `TestANewLeaderExposesCopiesThatWerePutBackWhileTheLogHung` in `sim`, which read old data before. It was not run on real processes.
The cost is memory on managers that do not lead, up to one floor for each unit. That was not measured.

## Measurement

Each lab had 3 managers, 6 servers, 3 gateways and 396,006 units of 1 MiB. For 90 s fio wrote 4 KiB blocks at random over all of them, 128 at a time. Six more units were written as probes, from 15 s earlier.
The build printed the time of each probe's acknowledgement and floor. The two labs ran at the same time, once, on 11 cores of a machine with a load of 60 to 170.

| | probes | longest span of unlogged acknowledgements | probes with a span over 2 s | fio's writes a second |
| --- | --- | --- | --- | --- |
| Nothing held | 4,192 | 4.86 s | 184 | 1,729 |
| With the fix | 2,880 | 2.23 s | 1 | 1,234 |

The second lab changed its leader once. Whether the one long span fell then was not looked into. A fleet of 400 servers was not measured.

Two more runs with the fix had 3 cores that other labs used too, at a load of about 160, and no control. Both dropped copies. One had spans of up to 15 s. The other had none over 1.7 s, and fio got `EIO`.

**Its cost.** Writes are slower while the managers are behind: by 29% above. Managers that answer but cannot commit stall all writes once, for 8 s.
Each server that writes makes one or two small calls a second to the leader, and each acknowledgement takes a lock and reads the clock; that was not measured.

## What failed

- The first test slowed every manager's syncs. At 1.5 s the leader changed, and at 0.9 s the test passed without the fix.
- A report's answer already says which floors are logged. But a unit that is written without a pause is never among them, so a call of its own was needed.

## Bounded again

Each acknowledgement now [waits for most managers](../../design/managers-as-witnesses.md), and gives them its floor. So the log's lag matters only if they lose their memory too, as in a power cut.
Their answers say how long each has held a floor that the log lacks. While all who answer say 2 s or more, a primary holds its acknowledgements. That needs no call or numbering of its own.

The first hold lasted up to 8 s, and [spent writes' deadlines](../links/held-write-spent-its-deadline.md). This one ends after 2.5 s, or once the log is 4.5 s behind, so a stuck log is waited for once.
That is less than a failover may take from a deadline. The figure was also chosen to lie between two tests: one hangs the log for 4 s, and the other cuts a gateway off for 12 s, from 5 s after a hang.
A write that is held, and then has no route for over 12.5 s, gets `EIO` where it could have had 15 s. Having gateways stop a held write's clock was not built: an old `attach` would not.

**Tests.** `TestASlowLogLacksNoMoreThanTwoSecondsOfWrites` finds 1.99 s. `TestALogThatIsStuckIsWaitedForOnce` is new, and `TestASlowLogSpendsNoWritesDeadline` is unchanged.
`TestNoWriteWaitsForALogThatIsBehind` asked for the opposite of the bound, in the same run. It now allows the one wait that the bound needs, which took 2.2 s.
The lab of 396,006 units was not run again.

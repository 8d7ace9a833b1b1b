# A lossy rack passed for one behind a queue

An independent tester (a model) found it on real processes, and traced it to `behindQueue`.

## How it showed

One rack lost 70% of its packets. Writes of 512 KiB got `EIO` for up to 49 s, though each unit had a healthy copy. It also showed at 60%.

## Cause

The leader takes a node to be [behind a queue](../../design/behind-a-queue.md) if it answers somebody and nothing is prompt. That design assumed that some dial to a lossy port is prompt.
At 70% loss each way only 9% are, and a finding takes about 0.4 s, or a dozen dials. A quick dial ended the watch, but the finding stood for 3 s, and the next watch renewed it.
A node behind a queue gets no [test of its port](lossy-rack.md), and its partners' requests to drop it are refused. In one log, the leader found a lossy server behind a queue five times in 3 s.

No story had shown it, since the simulated network lost no dials.

## Fix

**A queue keeps packets in order.** So if a dial is answered while the one before it is not, the earlier one was lost (`manager/dials.go`).
The leader used to abandon each dial after 25 ms. It now keeps one open until the next has had its turn.

The end of a cut gives one such dial. A second one, dialled after the first was overtaken and within 10 s, shows a port that loses packets. For the next 10 s that node is not behind a queue.
The rule sends no new kind of packet, and no request size enters it. It only lets the port's tests run: those still decide which copy goes.

## Options

Only the tester's experiment and the fix were built.

| option | why not |
| --- | --- |
| Never take a node to be behind a queue | The tester's three labs then had no error. But narrow ports would cost copies again. |
| Let one quick dial end a finding | A queue comes and goes with each large request, which is why a finding lasts 3 s. And the next watch would renew it in 0.4 s. |
| Watch for longer before a finding | Any length suits only some rates of loss, and real queues would go unexcused for as long. |
| Require an allowance for queues | That is one number for the whole cluster, so a queue anywhere would bring the fault back. |
| Go by the share that the leader's link resends | A [sudden queue](../overload/a-sudden-queue-passed-for-loss.md) has a large share too. |

## Results

The tester's script failed 4 of 11 runs before, and none of 8 with this change alone.
We then ran twelve clients beside the lossy rack, one lab for each case. None had an error.

| requests | loss | longest wait |
| --- | --- | --- |
| Writes of 4 MiB | 10, 20, 30 and 40% | 8.4 to 9.4 s |
| Writes of 4 KiB to 4 MiB | 50 to 85% | 0.4 to 6.8 s |
| Writes of 512 KiB | 90 and 95% | 0.2 s |
| Writes of 512 KiB, with the leader in that rack | 70% | 0.7 and 4.7 s |
| Reads of 512 KiB and 4 MiB | 20 to 80% | 0.1 to 0.9 s |

**Tests.** `TestARackThatLosesDialsTooCostsNoRequest` writes and reads 512 KiB at five rates of loss. Without the fix it failed at 70% and 80% in both of two runs, and at 60% in one.
`TestDialsShowLossAndNotAQueueOrOneCut` holds the rule to its limits.

## Cost, and what remains

A watch has two dials open where it had one, and a test that is skipped for a queue now still dials.
Writes still wait for seconds before the lossy copies are dropped. A port that is full and also drops dials counts as lossy if it is sometimes quick. So does a link that flaps twice in 10 s.

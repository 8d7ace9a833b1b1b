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
The rule sends no new kind of packet, and no request size enters it. It lets the port's tests run, and those decide which copy goes.

## Three more causes

With that alone the labs passed, but the new story still had `EIO` in 2 runs of 56, at 50% and at 80%. Its logs showed three causes. We fixed them together, and did not measure them apart.

| what happened | fix |
| --- | --- |
| At 80%, a failed test counted only beside a quick dial, and half of the tests had none. Failures were forgotten before a second came. | Lost dials count as a quick one does. And a test that sends bodies dials without a pause, 40 times in its second and not 16. |
| At 50%, the lossy copy said first that its partner had stalled, and got the only copy before anybody had tested it. | Such a request from a server that loses dials waits for the tests, unless its partner is no better. |
| At 50%, a write never reached its lossy primary. Neither copy saw a stall, so that unit's secondary did not ask, though three other partners had gone on alone. | Once a server that loses dials is outperformed, all its partners with better ports are told that it is slow (`tellOfLoss`). |

The story then passed 185 runs of 185.

## Options

Of these, only the first was tried.

| option | why not |
| --- | --- |
| Never take a node to be behind a queue | The tester's three labs then had no error. But narrow ports would cost copies again. |
| Let one quick dial end a finding | A queue comes and goes with each large request, which is why a finding lasts 3 s. And the next watch would renew it in 0.4 s. |
| Watch for longer before a finding | Any length suits only some rates of loss, and real queues would go unexcused for as long. |
| Require an allowance for queues | That is one number for the whole cluster, so a queue anywhere would bring the fault back. |
| Go by the share that the leader's link resends | A [sudden queue](../overload/a-sudden-queue-passed-for-loss.md) has a large share too. |

## Results

The tester's script failed 4 of 11 runs before, none of 16 with the rule on dials alone, and none of 8 with everything.
We also ran twelve clients beside the lossy rack, one lab for each case. None had an error. The table has the longest waits.

| requests | loss | the rule on dials alone | everything |
| --- | --- | --- | --- |
| Writes of 4 MiB | 10, 20, 30 and 40% | 8.4 to 9.4 s | 3.1 to 9.5 s |
| Writes of 4 KiB to 4 MiB | 50 to 85% | 0.4 to 6.8 s | 1.0 to 7.9 s |
| Writes of 512 KiB | 90 and 95% | 0.2 s | 0.5 s |
| Writes of 512 KiB, with the leader in that rack | 70% | 0.7 and 4.7 s | 0.8 s |
| Reads of 512 KiB and 4 MiB | 20 to 80% | 0.1 to 0.9 s | 0.3 to 2.2 s |

**Tests.** `TestARackThatLosesDialsTooCostsNoRequest` writes and reads 512 KiB at five rates of loss. Without the fix it failed at 70% and 80% in both of two runs, and at 60% in one.
`TestDialsShowLossAndNotAQueueOrOneCut` holds the rule to its limits, and `manager/lossy_test.go` has a test for each of the three later causes.
At first the test of the rule dialled only as watches do, ever less often, and then missed 70% loss within its 5 s in 19 runs of 600. It now has the port tested too, as a partner's request would.

## Cost, and what remains

A watch has two dials open where it had one, and a test that is skipped for a queue now still dials.
Writes still wait for seconds before the lossy copies are dropped. A lossy server then loses its idle copies too, as a slow one does.
A partner that is as lossy, but has not been dialled yet, can so get the only copy. A port that is full and also drops dials counts as lossy if it is sometimes quick. So does a link that flaps twice in 10 s.

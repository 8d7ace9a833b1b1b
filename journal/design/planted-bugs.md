# Can the tests fail? Seventeen planted bugs

A checker that has never failed proves nothing. So we planted bugs one at a time, each a patch of one to three lines in a
scratch clone, and ran each against the tests of the patched package and its users, the simulation's scripted tests,
seeds 1 to 48 (a minute of faults each), and the P1 to P5 tests on real processes.

## First pass, at e5d36e6

"Seeds" counts those of the 48 that failed, and names the first. "History" means that the history checker saw a wrong answer.

| bug | package tests | scripted simulation | seeds | real processes | SPIN |
| --- | --- | --- | --- | --- | --- |
| Acknowledge before the secondary syncs | no | `TestOldDiskWaitsForItsPartner` | 3, seed 6: history | no | |
| Skip the journal's sync | 7 in `store` | 11 | 48 | no | |
| Skip the checkpoint's sync | 5 in `store` | 2 | 48: disks differ, history | no | |
| Skip the Raft log's sync | 5 in `consensus` | no | 11, seed 3: P4 | no | |
| Skip the epoch check | no | `TestOldEpochsAndOldNumbersNeverWrite` | 0 | P3 | |
| Skip the fence check | no | no | 0 | P3 | |
| Skip the read's confirmation | no | 3, with `TestDeposedPrimaryAndItsGatewayGiveNoAnswers` | 0 | no | `NO_CONFIRM` |
| Promote a stale copy when it joins and the primary is down | `TestInvariantsHoldWhateverIsProposed` | no | 24, seed 4: history, the log's audit | no | |
| Forget duplicates on failover | no | `TestOldEpochsAndOldNumbersNeverWrite` | 0 | no | |
| Ignore a writer's floor | 2 in `writers` | 2 | 37, seed 4: history | no | |
| Lose the cooldown on failover | 2 in `placement`, 1 in `policy` | no | 0 | P5 | |
| Act on a half-built matrix: unknown counts as up | 3, with `TestFailoverHarmsNobody` | no | 0 | no | |
| The same: unknown counts as cut | 5, with `TestFailoverHarmsNobody` | no | 0 | no | |
| Trust a restarted disk | no | 3, with `TestOldDiskWaitsForItsPartner` | 0 | no | `NO_TRUST` |
| Never give `EIO` | not run | not run | 0 of 24 at 357c8b6, 12 of 24 once the checks were tightened | not run | |
| **Drop a learner while its rejoin may commit** | no | no | 0 | no | `NO_RENEW` |
| **Miss a write made while copies are compared** | no | no | 0 | no | |

The SPIN column names the switch that takes the same defence out of the model. Each finds an error in under 2 s, and the
whole model has none. That shows that the defence is needed, but not that the Go code has it: the last two bugs got past
every test of the code.

Real processes caught no missing sync, as expected, since a kill leaves the page cache whole. Skipping the epoch or fence
check never gave a wrong answer in a seed. That agrees with the design, where sessions keep the data right and epochs only
route; it also means that P3 is held by its own tests alone. The seeds do not judge verdicts, so a half-built matrix is
caught only where the planner is tested.

## What we changed, and the second pass, at 15ad59a

| gap | why | change | now |
| --- | --- | --- | --- |
| A write missed by a copy | A run's 2 MiB units were copied in about 10 ms, so little met a copy under way, and on hot blocks a later write covered for a missed one. | Two seeds in three slow copies to 1 or 4 MiB/s. `TestWritesAtEveryStepOfACopyReachIt` gives each write its own chunk. | The test, and seed 25 of 48 |
| A dropped learner | It needs a death in the milliseconds between a request and its commit. | `TestNoWriteAloneWhileARejoinMayCommit` hangs the managers' disks to hold that moment open. | The test; still 0 seeds |
| No confirmation | A reader's four slots filled with requests to units out of reach before it could ask the deposed primary. | Readers keep 512 in flight. `TestP2DeposedPrimaryAnswersNoRead`. | 6 of 48, seed 24; real processes |
| An early acknowledgement | The other copy usually makes good the loss. | Two scripted tests of the instant itself. | Both |
| A promoted stale copy | The scripted test restarted it before the primary was marked down. | `TestStaleCopyNeverReplacesADownServer` | The test |
| A lost cooldown | A minute of faults holds at most one evacuation. | `TestFlappingAndFailoversKeepTheCooldown` | The test |

Two bugs only needed more seeds. Of seeds 49 to 198, forgotten duplicates failed 4 (the first was 52) and a trusted old disk
failed 1 (49). With no bug planted, none of those failed. So a quick set of a few dozen seeds finds gross bugs only, and the
scripted tests carry the rest.

## A third pass, at e240bca and just before

We planted these bugs and [the replica core's](replica-core.md#planted-bugs) again, 26 in all, and ran only the tests that are named for each. All were caught.
Two tests used to hang instead of failing. `TestP3FencedGatewayNeverWrites` now fails in 7 s. `TestThousandsOfRequestsWithNoRouteFailAtTheDeadline` waited for ever
for an `EIO` that never came, and now closes its connection after two deadlines.

## The harness was laxer than P4

It checked one thing: that within 30 s of the last fault each client had 3 s with a success and no error. Its clients
reconnect after 20 s of silence, which they must, since a gateway that has lost power says nothing. But no check looked at
those hangs, so a gateway that never gave `EIO` passed all of 24 seeds. And since errors take 15 s to come, 3 s without one
said little. A run now also fails if:

- a connection hangs or ends without a fault in that client's own gateway or its path there, or at all through `attach`;
- `EIO` comes before the deadline;
- a request is stuck during those 3 s, or any block cannot be read by then;
- service does not return under a further cut that stays;
- a manager is still not voting, or a gateway still fenced, at the end;
- on real processes, a node has ended by itself.

`lab chaos` runs in rounds of 3 minutes for a like reason: in one long schedule, the next restart would cure a stuck node unseen.

In two ways it was also stricter than P4, on real processes. A client's stall counted from when a request fell due, so after 20 s of faults it had to work off its whole
backlog within 30 s. That is a target of speed: with four labs on one core it failed twice in two runs, with no error and at up to twice the offered rate. For a time a lab's stalls counted from
when a request was sent. That was undone, so [busy cores still fail it](../bugs/operators/chaos-failed-on-its-own-backlog.md). And a server whose disk was failed while it started was taken to have crashed, though it is right to exit. That ended two rounds of five.

## A real fault that the control run found

With no bug planted, seed 44 did not recover. The harness replaces a disk only if the log shows no only copy on it. But a
server had asked to write alone just before it was killed, and the approval committed after that look. The server came back
on an old disk as the only copy, and rightly refused to serve.

Waiting a second before the look would have hidden this, and with it the quick restarts that make copies compare their heads.
So the run now acts as the operator in just that case: it accepts the other copy, and the history must still show no loss.
That did not work at first, and showed the real fault. `status` offered only the old disk's copy, and accepting that would have
overwritten the one that had every acknowledged write. Now it offers the stale copy, and allows either.
`TestApprovalThatOutlivesItsServer` finds the moment by bisection. Hanging the managers' disks, tried first, did not produce it.

The bugs that live in the replica protocol were planted again when that became [a pure core](replica-core.md#planted-bugs).

## What is still not covered

No instrument makes clocks jump. Rot is only in scripted tests. In the simulation a pause stops a node's network but not its
timers. Disks that may hold an only copy are spared, which was 43 of 162 in the first long run below.

## Long runs

Each of the five fuzz targets for NBD sessions, link frames, wire messages, the store's journal and the Raft log ran for a
minute (0.5 to 2.7 million inputs) and found nothing.

`causeway lab chaos --rate 100`, on a 32-core machine that was busy with other work:

| commit | flags | faults | reads and writes checked | requests failed | violations |
| --- | --- | --- | --- | --- | --- |
| e5d36e6 | `--seed 100 --duration 30m` | 1,671 | 1,295,893 | 1,240 | 0 |
| 15ad59a | `--seed 200 --duration 30m` | 1,231 | 1,271,746 | 19,831 | 0 |
| 9b77dde | `--seed 300 --duration 15m --servers 4 --racks 2` | 489 | 634,206 | 11,057 | 0 |

Requests fail where a client's gateway was killed or its unit had no safe route. The later runs have the deeper readers, and so
more requests in flight at those times.

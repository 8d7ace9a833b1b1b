# A lost rack's bystanders

**The problem.** With deputies and quick drops, a lost rack had no figure at 400 servers, 120 gateways and 10 PB. We feared that they had made it dearer.

## Where the time went

A scratch build counted each frame, dial, search and entry by role in steps of 10 ms, and the benchmark read each process's CPU clock. The command is [the earlier one](a-racks-return.md#at-full-size).
All nodes shared 32 AMD EPYC cores, of which the load took 6 to 7. Under 10 s were stolen from any run. The build is dae66154.

| longest stall, ms | deputies off, one run | deputies on |
| --- | --- | --- |
| Isolated; its return | 86; 21 | 41, 43; 20, 19 |
| Paused; its return | 121; 37 | 56, 35; 24, 33 |
| Isolated, or paused, among hiccups | | 43, 48 |
| Killed | 145 | **169, 98, 164** |
| Its return | 627 | **292, 214, 193** |

So deputies had made a lost rack cheaper. A killed rack missed, and three copies at twice that load collapsed for 2 to 4 s. In each, the cores were full.

**Those figures flatter two copies.** That build put the benchmark's small volumes on the few servers that the idle units had left emptiest. So few pairs were busy, and 360 units failed over in 11 to 36 entries. The runs with three copies had no idle units, and so were spread evenly.
a286cac8 has since mended that placement. See [the results](#results).

| beyond the load's, in the first half second | isolated | killed | three copies at 4,800 a second, isolated |
| --- | --- | --- | --- |
| CPU of servers, gateways and managers, s | 1.6, 0.5, 0.7 | 2.4, 2.4, 1.1 | 2.1, 1.3, 1.6, and then no core was left |
| Probes for detours | 3,700 | 5,500 | 16,000 |
| Dials and bare connections | 580 | 5,100 | 1,270 |
| Reports | 1,400 | 3,600 | 750 |
| Entries of the log | 15 | 22 | 127, and 250 a second after that |

The floor is about 1,000 calls and two entries. Nearly all the rest was done by nodes and links for which no client waited.

## Causes and rules

Most were found in a model of 60 servers on four cores, whose nodes took the fleet for seven times its size. That machine was shared and very busy, so only its counts are given.
The first two were found in the logs of 60 servers on 15 real machines, where a killed rack of twelve took 1.2 s to be given up.

| found | evidence | rule | what it gains alone |
| --- | --- | --- | --- |
| **One unit's failover woke all the idle units of its volume.** A changed record describes its volume again, which passed for a command. | All 8,000 or so idle units of that rack failed over, and the log's entries came 150 to 250 ms apart. | Only a change of the description wakes a volume. | `TestOneUnitsFailoverWakesNoOtherOfItsVolume` |
| A killed rack of up to 1,000 pairs was left to each server's own round. Their recalls go one at a time. | Twelve verdicts over 1.2 s | The rack's round asks about all the ports at once. | One recall and one entry. The simulated stall is still 25 ms. |
| A unit that a client comes to fails over by itself: three searches, two rounds, an entry and their ticks. | About 250 messages each, by adding up the counts | Units that were used in the last 10 s follow the awaited ones in a batch, within 0.6 s of their pair's request. | Not timed alone |
| Nodes went on searching for servers that were down. | A search outlasted its call by 2 s. | Nobody does so unless a call waits, and a search that nobody waits for begins at a random moment. Nor does one begin while other servers are as late. | Not timed alone |
| `status`, and the record of incidents, looked at every unit while any server was down. No failover commits meanwhile. | A twentieth of all CPU in a return | They look at the units of troubled servers. | With 396,000 units, the count takes 10 ms in place of 50, and a status 20 in place of 68. |
| Each entry of a burst had its own confirmation. | 14 messages of the log for each entry | A commit in the last tick is as good. | 6 to 11 for each, in the model and at full size |
| A link that nobody waits for was redialled at once, reported at once, and looked at 20 times a second. | 2,700 wake-ups a second among 60 servers | In a fleet it is redialled within half a second. Once its peer is down, it waits for the next report, and a node's links share five wake-ups a second. | Reports at a kill: 620 to 1,700, in place of 3,600 |
| **Each link to a returned server was on trial** for a second or more: it was probed 20 times a second with 9 KiB, and its calls went by detours. | 1,800 pings and 118 searches in 2 s, for 3 servers. At full size, 10,000 to 26,000 pings. | In a fleet, an outage that the peer's absence explains is no strike. | Pings in the 2 s of a killed rack's return at full size: 5,900, in place of 10,000 and 16,000 |

## Results

**The targets are missed,** and [later figures](a-fleet-against-its-targets.md) are no better. Each cell is one trial at full size, with two copies at 2,400 requests a second, and the builds did not take turns. No request failed. The second and third builds also have the day's other changes.

| longest stall, ms | dae66154 | with all but the last rule, and both reverted ideas | 690a9c14: all rules, and even placement |
| --- | --- | --- | --- |
| Stolen from a run, s | 2 to 6 | 42 | 27, and 4 where marked * |
| Isolated | 41, 43 | | **567** |
| Isolated among hiccups | 43 | | **140*** |
| Paused | 56, 35 | | 126 |
| Killed | 169, 98, 164 | 151, 273 | **938*** |
| An isolated rack's return | 20, 19, 32 | | 48, 24* |
| A paused rack's return | 24, 33, 40 | | **2,224** |
| A killed rack's return | 292, 214, 193 | **3,433, 4,941** | **273**, 87* |
| Entries of the log in a loss's first half second | 11 to 36 | 11, 20 | 53 to 131 |

- **The last column's losses are far worse than the first's.** We put most of that down to the placement: every pair is now busy, and each fails over as a client comes to it. But no run has the old code with the new placement, so these rules are not shown to be blameless.
- In the 938 ms, 34 writes went to one copy, and 3 did in the 567. The cores were full, and the cause was not traced. The paused rack's row ran with its cores two thirds full from its first second on, and its lab was stopped at a time limit before its data was read back. So was the second column's.
- We do not know why the second column's returns collapsed. That host was noisy.
- Three copies at 4,800 a second cost 1,639 ms when isolated and 3,151 among hiccups, in the second build. They had cost 2,056 and 4,008.
- 2e696be1 then took back the prompt news of a rack, as below. It has no figure at full size.

[On 60 servers of real machines](deputies-on-many-machines.md), a rack of twelve now costs 264 to 407 ms when isolated and 316 to 479 when killed. That was 686 to 2,053, and 611 to 2,253, on noisier hosts and before the placement was mended.
On 32 quiet cores, a rack of six that is isolated after a hiccup cost 81, 27 and 25 ms.

At rest the fleet sends 5,200 messages a second, against a target of 5,000. Reports and their answers are 3,100 of them, visits 1,200, and `ack` frames 630, whose source was not found.

## What failed, and wrong guesses

- **We blamed the deputies.** They halved an isolated or paused rack's stall, since the verdict is no longer on its path.
- **We blamed the third copy.** Its runs also had twice the load and an even placement, and two copies collapse in the same way once they have that placement.
- **The benchmark hid the cost of first touches.** Its clients connect 2 s before the fault, which wakes their volumes, so their units had always failed over in a batch.
- **The news of a rack to everybody at once, and the batches at once,** made the model collapse more often than before.
- **That news within 130 ms, and not a second** (53f5c5ff, taken back in 2e696be1). It should have spared later requests their searches. But each node then probes its links to the rack, steps its idle units and reports, all as the failovers run.
  At full size the cores peaked just then. In the model the first half second took 520 ms of CPU with it, 570 with those probes put off, and 210 without it. Each is one run, and their stalls were 60, 171 and 77 ms, so this choice rests on little.
- **No race for a quick drop in an overload, until a hiccup has passed** (cb6d6562), and **a crowd of over 250 ms excuses a missed ping** (b2c12a8f). With both, three copies collapsed as before, with 1,600 requests to the leader in half a second. Both are reverted.
- **No padding while most of a node's links lose packets** did nothing for `TestAFleetSendsNoMoreWhenEveryPortDropsPackets`. A link's own signs of loss come too seldom, and pass for a queue. That storm is 1.25 times the calm fleet's messages and three times its bytes, so it is padding.
- **We took the idle fleet's `ack` frames for the old mistake,** and mended it again. A test then passed without the change, so it was dropped.
- **A model on four cores is harsher than the fleet.** Its probers and its log cost what a whole fleet's do, on an eighth of the cores.

## What stands in the way

- **A pair fails over by itself.** With every pair busy, a rack makes 250 to 300 entries in its first 750 ms, each with its searches, races and rounds. One request for each survivor, or one approval, would make that a few. That is the next thing to build.
- **Full cores make every remedy fire.** At 4,800 requests a second with three copies, the load alone takes 16 of 32 threads, at about 3 ms of CPU for each request. A lost rack fills the rest within 100 ms.
  The next half second has 13,000 probes, 8,800 pings, 9,400 wake-ups of links, 3,900 calls of servers to managers and 900 hints, mostly about servers that live. No kind is over a quarter of it, and the profile is flat.
  A node that takes 6 to 40 requests a second has too few samples to tell that from a hiccup in time. The leader knows first, and could say so in its answers to rounds. That is not built.
- **A leader whose own port is full convicts nobody.** On 383 overloaded machines, an isolated rack had no verdict in 4 s. A ninth of the leader's CPU went on dials to nodes that it took to be behind a queue. That was seen once, and is not traced.
- **A `slow` verdict still fails over all of a server's idle units.** Holding them needs a way for a client to reach the secondary of a primary that is slow and not silent.
- **Idle units still need the managers for up to a minute.** A copy can go on alone only if a majority has recorded that before it died, so every rule that waits has this window. Only one approval for each survivor would close it. It is now limited to units that had no request in the last 10 s.

## A gateway that follows only its open volumes

This is still not built, for [the same reasons](joins-share-a-ring-and-a-delta.md#a-gateway-that-follows-only-its-open-volumes). At full size it would gain this much at most:

| for each of 120 gateways | with 10 PB | with no idle volume |
| --- | --- | --- |
| Memory, MiB | 67 | 19 |
| CPU while 314,400 units are made, beyond its rest | About 1.2 s in 40 | |
| Its first delta | 7 MB, decoded in 112 ms | |
| Routes in the first half second of a lost rack | None to 3 | |

None of that is on the path of a request or a failover.

## The wrong MTU

`TestAWrongMTUShowsInAFleetsWholeRow` was said to fail once in 800 runs. In 1,200 runs of its story the slowest took 1,030 ms, where 1,200 are allowed, so there was nothing to trace.

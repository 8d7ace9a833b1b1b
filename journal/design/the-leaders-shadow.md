# The leader's shadow

## The problem

One lock guarded the managers' state, and another the reports. No entry is applied while anybody reads, and no reader starts while an entry waits. A failover needs those locks a dozen times.
A scratch build timed each hold by its thread's CPU, so that a busy machine would not count. These are the longest at 1dade88c, in ms.

| holder | 400 servers, 396,000 units, a rack lost | 12 servers, 390,000 units, two lost |
| --- | --- | --- |
| `managers backup` | 566 | |
| A step of the planner, up to ten times a second | 211 | 298 |
| Freezing the state for a snapshot of the log | 97 | 157 |
| `status`, and so the metrics | 132 | 149 |
| The incidents' look, each second | 100 | 142 |
| The entry with a rack's verdicts | 41 | 38 |
| An entry of rejoins | 32 | 20 |
| The snapshots' schedules, each second | 8 | |

## Options

| option | outcome |
| --- | --- |
| An index for each walk | Taken for those inside an entry. But there are over forty readers, and each new one would be a stall again. A snapshot cannot be indexed away. |
| Give the lock up during a walk | Not built. A walk keeps lists of units and tables by node, and any entry could outdate those. The faults would be panics, and only at a size that few tests have. |
| Copy a unit when it first changes | [Rejected before](ten-petabytes.md#the-managers): units change in too many places. |
| Make snapshots by replaying the log on the last one | It costs the same second application of each entry as the next row, and helps only snapshots. |
| **Keep the state and the matrix twice, and let long readers have the second** | Taken. The log is deterministic already, so the second needs only the same entries. |
| The same, on the leader alone | A new leader would take two seconds to make it. And any manager may lead, so each needs the memory anyway. |

`manager/shadow.go` is about a hundred lines. A reader first makes the queued changes itself, so it sees its own command, and no other rule had to change.
The planner's few answers that a failover needs, such as an entry's stamp, became the `Clerk`, which reads the first state.

The floors stay with the first state. Pruning them by an older state would drop those that a newer one had just accepted.

## What else held the lock

| found | change | alone |
| --- | --- | --- |
| On 383 machines a script asked for each volume's placement. Each answer sorted all 9,400 volumes, and judged every unit of a lost rack. The lock was held 77% of the time, and a rack's verdict took 175 and 260 ms to commit. | A question about one volume looks at that volume and its ancestors. | 18 ms became a look at the nodes. `TestAQuestionAboutOneVolumeCostsNoMoreBesideThousands`: it allocated 5 MB beside 4,000 volumes, and now under 32 kB. |
| A verdict's decision names its first 200 volumes, and sorted all 1,800 for that. | Each server's volumes are indexed, and only the first are sorted. | A rack's entry: 41 to 49 ms, then 14 to 17, on a busy machine |
| Each entry of rejoins looked for every returned server among all stale units. | An index of each server's stale copies | Not timed apart |
| Each server's delta looked through every changed volume's units. | The index of its volumes | 11.7 of 268 s of CPU, as 9,000 volumes were made |
| Once 20,000 decisions were kept, each new one searched 10,000 for one to forget. | The search goes on from where it was. | 26 µs a decision, with a warm cache |
| Gateways queued for their shared delta with the state's lock held, so an entry waited for the whole queue. | They queue first. | Found by reading. The benchmark has only two gateways. |
| A gateway that had fallen far behind got all units under the lock. | Deltas of 1,024 units or more come from the shadow. | A restarted server's first took 7 ms, and a gateway's up to 300. |
| An entry took 8,192 claims in their order, at 5 to 6.5 µs each. | It takes 1,024, and first those that clients wait for. | By calculation, such a claim waits about 10 ms and not 100. |

## The shadow needs processors

A node [keeps to few processors](../../internal/base/procs/procs.go), and adds one only after 40 to 220 ms of shortage. On one, a failover no longer waited for a reader's lock, but each of its steps waited for Go to interrupt that reader.
We noticed when a lab's leader changed twice, as its old build's had not. That lab was overloaded, so it proves nothing, but this does. From 20,000 units a manager now keeps three.

A writer's handshake is one entry. These are the longest of about 200, in ms, among 120,000 units on four cores of a busy AMD EPYC, with nothing stolen. Each is one run, and no test shows the rule.

| | at rest | beside backups | beside `status`, with a server paused | the managers' peaks, MiB |
| --- | --- | --- | --- | --- |
| 1dade88c | 16 | 154 | 28 | 520, 364, 327 |
| The shadow | 16 | 34 | **69** | 921, 510, 367 |
| With three processors | 13 | 19 | 10 | 868, 507, 358 |

## The leader's port

**Dials.** We counted the leader's calls in a simulated fleet of 400 servers, as a rack was cut off and 790 pairs asked. The [budget for repeats](where-the-time-goes.md#what-stands-in-the-way) holds: after the first quarter of a second it made at most about 500 dials a second.
But if its round trip was over 20 ms, it dialled every asker once: 428 dials in that quarter, against 120. An asker is not paused, so it is now dialled only after 80 ms.
Our first count also showed 260 handshakes. Those came from a fleet that was only 8 s old: a manager takes about 35 s to link to 460 nodes that join at once.

**First writes.** Each gateway's claims waited for a call to both servers of each volume, which is about 16,000 calls for 9,000 volumes. All claims now share one call at a time to each server.
In the test, 24 claims take about 8 calls, and not 48. In a lab of 80 servers on four cores, 3,000 first writes took 12.3 s before and 10.7 after, in one run each. That lab is bound by its servers' CPU, and the gain on separate machines is not measured.

## Results

`BenchmarkLostRack` has 400 servers and 396,000 units in one process. It times one unit's entries while a rack's 40,000 go on alone and return, and `status` is asked each second.
The builds took turns three times on 32 quiet AMD EPYC cores, which waited 0.5 to 2.2 s for the host in each run. These are ms from the request to its answer.

| | 1dade88c: 90% | the longest | c14b2e57: 90% | the longest | the longest until the other copy hears |
| --- | --- | --- | --- | --- | --- |
| At rest | 10, 9, 8 | 24, 17, 15 | 9, 10, 8 | 18, 18, 14 | 27, 20, 19 |
| The loss | 75, 74, 28 | 186, 107, 195 | 21, 14, 13 | **249, 218, 195** | 257, 218, 201 |
| The absence | 49, 99, 72 | 155, 166, 158 | 8, 9, 8 | 14, 19, 13 | 18, 22, 34 |
| The return | 83, 92, 88 | 339, 290, 192 | 15, 15, 14 | 135, 49, 58 | 135, 80, 99 |
| A backup | | 1,381, 813, 985 | 9, 7, 8 | 12, 37, 10 | 34, 42, 22 |

**The longest wait in a loss did not improve, and is only partly traced.** Stacks from four busy cores showed one cause. Each asker that has waited for a rack's verdicts brings all twenty again, and each of those looked through its server's 2,000 units for deferred drops.
Smaller entries had made more such repeats. The look now goes through the deferred drops, if those are fewer, and a repeat takes 0.06 ms. The table is from before that change.

In the lab of [390,000 units on 12 servers](relief-at-size.md#the-second-look), on four cores, with one run each:

| | 1dade88c | with the shadow | and three processors, beside others' changes |
| --- | --- | --- | --- |
| The last awaited read of a relief, s | 10.2 | 6.5 | 5.7 |
| Its last unit, s | 55 | 38 | 19 |
| Changes of leader | 0 | 2 | 0 |
| The managers' peaks, GiB | 1.2 to 1.4 | 1.7 to 2.0 | 1.5 to 1.9 |

**The costs** are that memory, and that every manager decodes and applies each entry twice. While 3,000 small volumes were made, that did not show in the managers' CPU.
If entries kept a whole core busy, the shadow would fall behind by the readers' time, and a plan that had to catch up for over a second would be dropped as old. We did not run that.

## What stands in the way

**The longest hold is 5 to 15 ms at full size, and not one.** `BenchmarkRackEntries` times what is left, which is all work on the units that an entry names.

| hold | ms, on a busy machine |
| --- | --- |
| A rack's verdicts. They read the names of 36,000 volumes, and the decisions that hold the first 200 are part of the replicated state. | 14 |
| An entry of 1,024 drops or rejoins | 5 |
| A restarted server's join | 1.4 |
| Collecting the floors of 8,000 busy units, five times a second | 3 to 9 |

One request is never split. In the lab of 12 servers a pair has 6,000 units, and a request with 4,096 deferred drops held the lock for up to 66 ms. Making a volume of 30,000 units held it for 93.

**The planner still walks.** With 40,000 stale copies, following their progress takes about 50 ms a second, and the incidents' look about as much. That delays verdicts from reports, and operators' questions, but no failover.

**Making volumes is no quicker.** In the lab of 80 servers each takes 4 ms of the leader's CPU and 13 of the others', with no hot spot: two entries, eight watches and two saves. On 383 machines 1dade88c made 530 a second.
Thin volumes take 0.4 s each of the servers' CPU. And every unit's route goes to 120 gateways, which for 291,000 units is 735 MB, or 4 s of the leader's tunnel, by calculation, of the 13 s that they took.

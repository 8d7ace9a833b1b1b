# Three copies on real processes

[Three copies](three-copies.md) were chosen from a model and a simulation. This entry times them, and the two designs that lost.
All figures are longest stalls in ms from `causeway bench cuts --copies 3 --scratch /dev/shm`, with 12 nodes. They include the server's return.

The quiet machine has 32 AMD EPYC cores, and ran two labs of 16. **It was not always quiet:** its host kept its cores waiting for 0.2 s in some runs, and for over 1,000 s in others.
The first measurement of the peak fell in such a run, and gave 3,808 IOPS. The second gave 7,329, so the load here is 3,664, or 400 MiB/s. The true peak may be higher.

## All acknowledge (A), or two of three (B)

B's prototype no longer applies: 43 of its 65 file changes conflict. So it was built on b302a5a5, and lacks A's later work on CPU. Commit 35aab4a6, which the next reverts, has it as a patch.
It also lacks the rule for restarts that would make it safe. The two took turns, with two trials in each run:

| run | cores waited, s | killed | isolated | paused | a server and the leader |
| --- | --- | --- | --- | --- | --- |
| B | 415 | 117, 135 | 187, 566 | 155, 370 | 260, 1,822 |
| A | 69 | 70, 73 | 75, 93 | 40, 43 | 233 |
| B | 40 | 43, 54 | 30, 41 | 22, 29 | 41 |
| A | 35 | 43, 98 | 47, 65 | 43, 54 | 343 |
| B | 0.2 | 32, 46 | 32, 33 | 21, 24 | 17, 51 |
| A | 0.2 | 31, 37 | 38, 48 | 49, 61 | 364 |
| A's target: median, worst | | 42, 80 | 42, 80 | 60, 100 | 247 to 320 |

Where there is one figure, the run's time limit cut the other trial off. No write went to one copy.

**B stalls less:** by about 10 ms for an isolated server, by half for a paused one, and by a factor of five or more when the leader goes too.
A stays, because a safe B waits whenever two servers are lost together, and A serves. A's six trials meet the target for a pause. For a kill they meet it only in the quiet run, and for the rest they miss it.

## Fan-out, or a chain

In commit e1cd2739, which the next reverts, the primary sends a write's data to one secondary, and that passes it on. Three alternate runs, on four cores of a shared machine, with fio on one unit:

| | fan-out | chain |
| --- | --- | --- |
| One 4 KiB write, median µs | 155, 234, 338 | 167, 289, 338 |
| One 1 MiB write | 1,663, 2,056, 2,376 | 2,040, 2,900, 2,736 |
| One stream through ports of 200 MiB/s, MiB/s | 99, 99, 99 | **198, 198, 198** |
| A server paused for 5 s, ms | 64, 64, 68 | The whole pause |

A chain doubles one unit's stream where the primary's port is the limit. But the cluster carries the same bytes, and a striped volume has its primaries on many servers, so their ports even out.
A large write takes 15 to 40% longer. And a paused middle copy holds the last one's data. The prototype does not send that again. A whole chain would, but only after the drop, and it would have to tell which of two late copies is at fault. So fan-out stays.

## With no fault

Three copies had stalled far longer than two with no fault at all, on a starved machine. At 3,660 IOPS:

| | two copies | three | wrong drops |
| --- | --- | --- | --- |
| Four idle cores, in turn | 21, 21, 25, 29 | 28, 29, 33, 46 | 0 |
| The quiet machine, just before the run in which its cores waited 415 s | 29, 40 | 183, 809 | 4, 8 |

With cores to themselves, three copies take about 1.4 times as long, near the ratio of their work for a write. The long stalls came only on machines that were, or soon became, starved, and together with wrong drops.
The guess that a drop makes a hiccup longer was not borne out: in the simulation, none of 120 pauses of 15 to 45 ms stalled a request for 25 ms more than it lasted.
**So starvation is the likely cause, but it is not proven.** Next, record each node's own lateness beside the stalls.

## The other faults

| fault | quiet machine, 1,904 IOPS | four cores, 3,660 IOPS | target |
| --- | --- | --- | --- |
| A deaf server | | 46, 62, 81 | 42, 80 |
| A paused rack | 47, 58 | | 60, 100 |
| A hung disk | 92, 95, 221, 260 | 73, 91, 217 | 60, 100 |
| A port of 4, 10 or 25 MiB/s | 54, 112, 135, 250 | 132, 215, 630 | 60, 100 |
| Two servers killed or isolated | 42, 66 | 111, 128 | 150, 300 |
| Two servers paused | | 371 | 150, 300 |
| A second server, in a resync | 59, 130 | | 150, 300 |
| A server killed or isolated, after another's hiccup | 42, 66 | 64, 78 | |
| A server paused, after another's hiccup | | 355 | |

- **A paused second copy** needs the witnesses' 280 ms, since what is left is one copy.
- **A hung disk** is found by each unit for itself, at its next write. A read there waits until then, which probably explains the longer figures.
- **A narrow port** escapes the rule for lag in two ways. A narrow primary makes both secondaries equally late. And a queue that grows slowly raises the patience, which is three times the longest recent wait.
  Leaving a partner's own waits out of the patience for it would end the second. It was not tried: under saturation the queue gathers at one sound server, which that would drop. It needs the link's own evidence of a narrow port.
- **Once, two killed servers held a unit up until they returned**, for 5.7 s. That was in a run whose cores waited for 637 s, with wrong drops in most trials.
  If one had just taken that unit's third copy, it had no current one left. No log was kept, so that is not proven. 36 runs of `TestTwoLostServersHoldUpNoUnit` stalled for 53 ms at most.
  `TestTwoFaultsAfterAHiccupWaitAndLoseNothing` stages that history, and gives the same picture. The window is the hold-off: 1 s at first, and 30 s for a server that keeps being dropped.
  If both disks are lost for good in it, `accept-loss` calls the trailing copy incomplete, since it has no head. In one simulated run it had every acknowledged write, but chunks that were never written gave `EIO`.

All of that was before hedged reads and the gateway's scheduler. One later try, on the four cores at a load average of about 150, was worse: 156, 589 and 669 for a hung disk, and 329 and 562 for a narrow port.
Its stalls after the fault's end were 70 to 369, so it cannot tell starvation from a regression.

With both, 8e35e5ec and its neighbour 7e153ab9 had six runs in turn on a quiet AMD EPYC, on 16 cores at half of the peak. Each figure is the worse of a run's two trials, but two servers were killed in one and paused in the other.
The cores waited for the host for 128 s in the first run and 46 s in the last, and for about 2 s in the others. No request failed.

| fault | ms | target: median, worst |
| --- | --- | --- |
| None | 56, 36, 41, 37, 29, 56 | |
| Killed | 143, 56, 58, 51, 44, 84 | 42, 80 |
| Paused | 44, 68, 63, 72, 58, 70 | 60, 100 |
| A port of 4 MiB/s | 211, 374, 154, 112, 212, 501 | 60, 100 |
| Two killed | 59, 64, 56, 60, 59, 67 | 150, 300 |
| Two paused | 341, 357, 409, 329, 424, 378 | 150, 300 |

So the narrow port and the second pause miss on quiet cores too. One narrow server was falsely called `down`, and in the last run a unit had one current copy for 0.1 s, with no write on it.
For these misses `--copies` was hidden.

## With drops by comparison

[The odd one out](the-odd-one-out.md) has the changes. The first of them took turns with 748fc28a, at 6,000 IOPS. They lacked the shorter memory, and the way past the brake. Cores waited for the host for 3 to 70 s in a run.

| fault | before | after |
| --- | --- | --- |
| None | 53, 29, 200 | 70, 23, 100 |
| Killed | 169, 52, 48 | 70, 44, 41 |
| Paused | 89, 118, 78 | 74, 84, 120 |
| A hung disk | 765, 212, 325 | 133, 64, 641 |
| A port of 10, 4 and 25 MiB/s | 670, 129, 326 | 132, 76, 190 |
| Two killed, paused and isolated | 7,305, 346, 89 | 131, 317, 68 |
| Drops in `even-links` | 36, 26, 27 | 1, 7, 3 |

All of them, at defcbcf5, then had six trials. That build also has a day's other work, and its benchmark waits for the fill's drops, so it is no clean comparison.
Cores waited for 26, 11 and 9 s in the first three, and 0.4 in the others. No request failed, no single fault put a write on one copy, and no verdict was false.

| fault | ms |
| --- | --- |
| None | 92, 38, 54, 26, 37, 29 |
| Killed | 91, 39, 38, 50, 46, 48 |
| Isolated | 97, 88, 56, 49, 44, 39 |
| Deaf | 167, 116, 54, 52, 41, 66 |
| Paused | 108, 52, 48, 45, 56, 42 |
| A rack paused | 71, 83, 60, 59, 48, 62 |
| A hung disk | 92, 84, 55, 65, 61, 63 |
| A port of 10, 4 and 25 MiB/s, twice | 74, 57, 94, 94, 59, 76 |
| Two killed, paused and isolated, twice | 81, 397, 78, 50, 333, 161 |
| The same of a second server, in a resync | 205, 473, 191, 107, 400, 70 |
| The same of a server and the leader | 207, 287, 232, 258, 255, 268 |

On the quiet host every single fault is within its limit, and its median is 0 to 16 ms over its goal, or under it. No fault at all costs 26 to 37.
Seven of the first 33 trials began with units short of a copy, among them all three of the hung disk, which makes those easier. None of the others did.
Two pauses [cannot meet theirs](the-odd-one-out.md#what-cannot-be-met). No row has had ten trials.
With `--reads`, on a real disk, a paused rack cost writes 76 and 112 ms. They kept 98% in the worst second, and none of 337 frames was late.

**A rack of 20 misses by ten times, so `--copies` stays hidden.** c87fdbbd offered it before that was timed, and was taken back. With all 523 nodes on 32 cores, which waited 133 s for the host,
one trial took 2,193 ms for a kill, 2,426 for an isolation and 8 with no fault. No request failed, and no write went to one copy. No log was kept, and no earlier build was run, so the cause is unknown.

[A rack at full size](a-rack-at-full-size.md) has what later runs showed.

```sh
causeway bench cuts --copies 3 --rows rack-killed,rack-isolated --racks 20 --servers 400 --gateways 120 --labs 1 --reuse --small --size 12MiB --iops 4800
```

## CPU

`causeway bench io --copies N --size 64MiB`, in turn on four cores of a busy machine. The figures are requests a second for each core: of any node for reads, and of the servers for writes.

| load | two copies | three | chain | cost of three, by the medians |
| --- | --- | --- | --- | --- |
| 4 KiB reads | 12,684, 12,936, 13,152 | 11,839, 12,224, 19,703 | | 1.06 |
| 1 MiB reads | 632, 654, 783 | 594, 668, 1,006 | | 0.98 |
| 4 KiB writes | 12,161, 13,097, 14,320 | 8,724, 9,241, 14,272 | 7,033, 8,261, 8,486 | 1.42 |
| 1 MiB writes | 434, 462, 652 | 248, 320, 357 | 232, 301, 359 | 1.44 |

The medians meet the targets of 1.1 and 1.5, but the runs differ by more than that margin: taken pair by pair, 1 MiB writes cost 1.4, 1.8 and 1.9.
What the tail and the quick drop cost volumes of two copies was measured earlier, as 2 to 4% between runs that differed by 12%. That does not settle its target of 3%.

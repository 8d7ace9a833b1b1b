# Idle units take turns

## The problem

A server does some work for each unit at a creation, a death and a return. Nearly all of it is for units that no client waits for, and it was all done at once.

- Creating 70,000 units among 400 servers failed. Among 100 servers on five cores, 17,000 kept the cores full for 12 s, cost 42 copies, and made the next commands time out.
- With 399,000 units on twelve servers, a return held requests up for 0.7 to 1.3 s, and once for 4.
- A death there stalled a client for 82 to 161 ms, against 30 with no idle units.

A scratch build counted every frame by its kind, with `perf` beside it. Unless a quiet machine is named, each figure is one run on five cores of a busy Xeon.

## Causes and rules

| found | evidence | rule |
| --- | --- | --- |
| A new volume has thousands of pairs shake hands. Each silence was a suspicion, and the witnesses starved the handshakes. | 8,000 requests to drop a partner, and 2,400 calls to witnesses, each second | A partner that owes only idle units' `Open`s is not suspect. Both counts left the list of the commonest frames, and the cores were full for 4 s. |
| Every unit sent its `Open` at once, on the clients' connection. Each carries 16 signed records, 2.3 KB. | A simulated write waited 674 ms behind them. | 32 idle units open at a time on each connection, and beside clients rest three times as long. One that a client comes to goes at once. That write takes under 100 ms. |
| Every unit that waited was ticked 50 times a second, and retried. | 24% of the samples of a return, and then 5% | 256 idle units get each tick. That also replaced a separate queue for news of a silence. |
| A death's first request carried 256 idle units for each pair, so 2,800 went through the log beside the client's. | | Only 32 go before the first answer. |
| Followers decoded the records of each `Open`, and nearly always had them. | 10% of a creation | They decode only a newer epoch's. |
| Each gateway's delta was made and encoded apart, and the other managers repeated a large one before the node had applied it. | Decoding was 9.8% of a creation, and then 6.4% | Gateways share one encoding. A follower waits 5 ms more for each 50 units. |
| The planner walked every stale unit at each epoch, under the leader's lock. | 5 to 6% of a return | It rests for a tick for each 10,000 of them. |
| Each command entrusts its volume to the servers that save it, and each edit of a catalog repeated that whole list. | Saving was 27% of all the time near 6,000 volumes. | An edit lists only its own volumes. |
| A command waited without a bound for a gateway that still reported. | "The command may or may not have taken effect" | After 10 s it says that it is committed, and names the gateways. |

An `Open` that waits its turn is a message that is slow to arrive, and a rarer tick is a longer patience. No right answer rests on either.

## Results

Twelve servers, 399,000 empty units, and a client of 24 others. Each row adds to the last.

| | creating them, s | the longest request meanwhile, ms | at a death | in a return | the return, s |
| --- | --- | --- | --- | --- | --- |
| Before | 37 | 3,761 | 69, 111 | 870, 746 | 30, 20 |
| Turns to open and to tick | 18 | 1,131 | 75, 157 | 163, 204 | 15, 12 |
| The next four rules | 24 | 1,154 | 48, 51, 78 | 131, 164, 273 | 13, 11, 14 |

The last lab also had a request of 157 ms, 3.3 s after a death. **So a death's stall still grows there,** to about twice, where each server has 140 times a fleet's copies.

`bench fleet --parts growth --servers 48 --disks 4 --racks 6 --gateways 6`, at 9,000 volumes and 374,160 units. The machine was quieter for the last column, so not all of that gain is the rule's.

| | [before](ten-petabytes.md#real-processes) | all but the catalog's rule | all |
| --- | --- | --- | --- |
| Creating 2 TB: median, worst, ms | 116, 315 | 112, 159 | 18, 52 |
| Deleting it | 27, 37 | 20, 31 | 11, 15 |
| Creating the volumes, 32 at a time, ms each | 28 | 16 | 11 |
| The stall at a death; with a quarter of the units | 221; 63 | 51; 32 | 37; 34 |
| The stall in the return, ms; its length, s | 320; 33 | 107; 8.4 | 119; 6.6 |

On a quiet EPYC, 400 servers and 100 gateways were given 70,000 units. The old build lost its leader, and the command failed. The new one had also created 100 more volumes within 10 s. That is one run of each.

## Costs

- A pair that shares over 32 units goes on alone with the idle rest up to a second later, where the bound was 256.
- A server that dies just as a volume is created, and that no client waits for, is dropped after `stall-after` or by its verdict, and not in 30 ms.
- Beside clients, a pair whose disks take 10 ms to sync opens about 800 idle units a second (computed).

## Wrong guesses, and what is left

- We blamed the planner's walk for the slow return. It was a twentieth.
- **A creation still stalls clients for about a second** when it has 100,000 units on twelve servers, or when 32 at a time fill the cores. A large delta is decoded and applied in one go. Sending it in parts comes next.
- A return takes five times as long for four times the units.
- A request to the leader still asks each follower again every 60 ms, which was two thirds of those 8,000. A new leader announces itself, so that could back off. It was not tried.
- A copy takes 5 KB of heap, of which 2 are its replica.

# Managers with eight cores carry ten times the fleet's writes

## The question

The gateways' rounds go to every manager, and no run had loaded one as 120 busy gateways would. They pace themselves to 50,000 rounds a second in all, so more load means more receipts in each round.

`BenchmarkRounds` in `internal/control/manager` sends that load over TLS on loopback, from another process, and checks every answer. The manager has 9,000 volumes of 44 units, and applies their floors as a leader does.
Of 900,000 requests a second, 30% are writes. Owners only tell, which is 270,000 receipts. If every request asks too, it is 1,170,000. Volumes are drawn by Zipf's law, and their units evenly, which is the worst case for the floors.
The benchmark leaves out the log's disk and its messages, the reports, and the leader's gathering of floors.

## The first form had no margin

It took the state's lock and one lock of its own for each round. Each receipt looked up its unit's record, its kept receipt and its floor, which is about seven misses of the cache.
Collecting the floors held the same locks for tens of milliseconds. A gateway gives up on the managers after 15.

## The change

A receipt that is plainly the next one from a believed sender needs no record, so it takes one of 256 locks and one lookup. The table has no pointers.
Only a receipt that would be refused, or comes from a new server, is judged by the state. Floors are collected from the table when the log wants them, and the log's lag is measured at most every 5 ms.
These were one change, and were not timed apart. The message had a fixed layout from the start, so CBOR was never timed.

The builds took turns, three times each, on a virtual machine with AMD EPYC cores that other work kept full. The host stole at most 0.5 s in each run of the first table.

| 3 cores, shared with the load | before: p99, ms | after: p99, ms | after: cores |
| --- | --- | --- | --- |
| Owners | 24, 63, 71 | 11, 14, 15 | 1.5, 1.6, 1.6 |
| Every request asks | 262, 1,101, 442 | 19, 18, 31 | 1.6, 1.7, 1.8 |
| Ten times the owners | 2,274, 5,229, 3,122 | 944, 209, 1,971 | 2.4, 2.3, 2.6 |
| Owners, in 12,500 rounds | 60, 76, 111 | 10, 14, 14 | 1.1, 1.2, 1.2 |

Three cores cannot carry the tenfold load and its source too. These runs had 12 threads on any core, at idle priority, so other work could delay them. The host stole at most 0.2 s.

| 12 threads | before | after |
| --- | --- | --- |
| Owners: p99, ms | 169, 39, 122 | 15, 77, 8 |
| Ten times the owners: millions of receipts a second, of 2.7 | 2.3, 2.4, 2.1 | 2.7, 2.7, 2.7 |
| Its median, ms | 2,580, 1,559, 2,036 | 0.7, 0.7, 0.9 |
| Its p99, ms | 4,734, 2,556, 4,394 | 15, 24, 26 |
| Its cores | 2.2, 1.9, 1.9 | 4.4, 4.1, 3.7 |

One more run of the new build took 5.9 cores for that load, with a p99 of 3.6 ms and 1.6 s stolen. So a manager needs two or three cores for this fleet, and eight for ten times its writes.
No run was on a quiet machine, so the tail is not known to be under the gateways' 15 ms. Ten times the load in which every request asks was not run.

## On a quiet machine

With 8 threads on 32 quiet EPYC cores, whose host stole at most 0.05 s, and 50,000 rounds a second. Each cell has three runs.

| | cores | median, ms | p99 | p99.9 | longest |
| --- | --- | --- | --- | --- | --- |
| Owners | 2.7, 2.7, 3.0 | 0.28, 0.26, 0.26 | 1.3, 1.4, 1.0 | 3.9, 4.1, 4.3 | 4.9, 7.5, 6.7 |
| Ten times the owners | 5.0, 4.9, 4.9 | 0.28, 0.29, 0.28 | 2.3, 2.5, 2.1 | 6.0, 5.8, 8.9 | 11, 9.3, **36** |

So the margin in receipts is tenfold. **There is none in packets on a network that carries under 50,000 a second each way.**
In the fleet's run a manager's tunnel was full at about 27,000, and its round trip rose from 5 ms to 19 or more. Half of those calls were [servers' rounds, most of which should have ended](fewer-rounds.md#a-busy-unit-never-got-its-rounds-back).

## What a manager's port carries

This is counted from the code's paces, for 120 gateways and 400 servers at 900,000 IOPS. Every manager gets the same calls, but for watches. Each call is a packet each way.

| calls a second to each manager | with no fault | at most |
| --- | --- | --- |
| Gateways' rounds | 120 for each round trip: 24,000 at 5 ms, and 50,000 at 2.4 ms or less | 50,000 |
| Servers' rounds and posts | None. 60 servers made 1 to 155. | 50,000 |
| Reports | 520 | 1,100 |
| Watches | As the log changes | 600, and 8,800 at the leader |

So nearly all are the gateways' rounds, and their number depends on the round trip and not on the load. A node has one round in flight with each manager, so a port that is too narrow slows them down, and its queue is bounded.
On a port that carries 27,000 calls a second, 120 gateways can queue 4.4 ms. With the servers' rounds it is 520 calls, or 19 ms, **which is the round trip that [the run at full size](where-the-time-goes.md) measured.**
The first is within a gateway's patience, and the second is not. That is why the servers' rounds kept themselves going.

**No simple rule gives such a port a tenfold margin.** None of these was built.

| rule | calls a second | what a write pays |
| --- | --- | --- |
| Space rounds for a tenfold margin | 2,700 | 22 ms on average and 44 at most, which is over a frame |
| Rest for a round trip after each round | 12,000 | Half a round trip more, which is about what the queue cost |
| Call two managers of three | 16,000 | A time-out whenever one hiccups |
| Merge the gateways' rounds in each rack | A sixth | A second round trip, and a node whose pause stalls a rack |

A round must reach a majority, so more managers do not spread it. A port that takes a million packets a second each way has the margin. The tunnels of our borrowed machines do not.

## Where the time goes

For the owners, the links take 0.7 cores, or 16 µs for each round. The floors take 0.5, and the receipts 0.3. Only the last grows in step with the load: the pace bounds the rounds, and the number of units bounds a batch of floors.
A receipt should cost one miss of the cache, about 0.1 µs. It cost 0.4 to 1 µs here, since a Go map takes three steps and the machine's caches were shared.

## Not built

- **Fewer rounds.** A quarter as many saved 0.4 cores, and would add 3.6 ms to the mean wait of a busy gateway's write.
- **Calling two managers of three.** It saves a third, and a paused one would then cost a time-out.
- **Other nodes as keepers of receipts.** They lose power with the servers.

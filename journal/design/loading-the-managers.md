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

## Where the time goes

For the owners, the links take 0.7 cores, or 16 µs for each round. The floors take 0.5, and the receipts 0.3. Only the last grows in step with the load: the pace bounds the rounds, and the number of units bounds a batch of floors.
A receipt should cost one miss of the cache, about 0.1 µs. It cost 0.4 to 1 µs here, since a Go map takes three steps and the machine's caches were shared.

## Not built

- **Fewer rounds.** A quarter as many saved 0.4 cores, and would add 3.6 ms to the mean wait of a busy gateway's write.
- **Calling two managers of three.** It saves a third, and a paused one would then cost a time-out.
- **Other nodes as keepers of receipts.** They lose power with the servers.

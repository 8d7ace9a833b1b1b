# A busy fleet's rounds spare the slowest manager

## The problem

At full size and 900,000 IOPS, a typical write waited 24.9 of its 52.9 ms for the managers. With no rounds the median request took 23 ms in place of 35.
Every round called every manager, so a bare round trip to one took 10 ms in place of 5. The leader needs that port to judge faults.

## The limit

**A write's round cannot overlap its other hops.** A witness must hear that a write is durable after it has become so, and before the client does. A receipt that is sent sooner makes a plain power cut look like an old disk, and a mere intent cannot tell the two apart.
So a write pays at least one round trip to the second quickest manager. With one round in flight it pays one and a half, and more under a heavy tail, since most writes arrive during the long rounds.

| a sooner receipt | why not |
| --- | --- |
| From the primary, before its secondary has the write | If the primary then dies, the secondary lacks the managers' receipt, and cannot take over. |
| From the primary, once only the secondary has synced | It hides one sync, 3 ms of 53, for one more message with every write. |
| The secondary tells the managers, and they answer the gateway | It saves two one-way hops, but 400 servers would call where 120 gateways do. |

## The rule

`member/round_calls.go` has it. The manager whose calls have lately taken longest is called only at a pace of 2,500 a second for the whole fleet, unless another is overdue. The leader's times count one and a half.
Below that pace every round still calls all, so a quiet or small cluster keeps its hedge. The receipts that a manager has missed go with its next call.
Before, a slow manager was sent only the latest round, and never heard of the others' units.

## Measured

The simulated fleet has 120 gateways, 60 servers and 24,000 writes a second. Each machine's delay wanders, so that the slowest 1% of round trips take five times the median. Each manager's port carries 16,000 calls a second. Times are virtual, and of the second second.

| round trips of 2.2 ms | the median write, ms | rounds a second | calls a second: the leader, each follower |
| --- | --- | --- | --- |
| No rounds, among 40 gateways | 11 | 0 | |
| Call all | 19.4 | 15,500 | 16,200; 16,100 |
| Always spare the leader | 19.4 | 15,400 | 3,300; 16,000 |
| Each gateway always spares the same manager, a third of them each | 15.5 | 18,900 | 14,000; 14,400 |
| Spare the slowest | 16.0 | 18,500 | 14,300; 13,700 |
| **The same, and the leader counts one and a half. Built.** | 16.7 | 17,800 | 10,500; 15,000 |
| It counts twice | 17.9 | 16,700 | 6,900; 15,500 |
| As built, and one follower has half the port | 18.2 | 16,300 | 14,600; 7,000 and 15,800 |
| **Round trips of 7 ms:** call all | 36.8 | 11,300 | 12,500; 12,200 |
| As built | **39.1** | 10,400 | 6,200; 10,700 |

**So it gains where the ports are full, and costs where they have room:** a round then waits for the slower of two, and not the second of three. The simulated port has no queue until it is nearly full, while a real tunnel's round trip grew by 0.6 to 0.9 ms for each 1,000 calls.
Ten gateways on real machines make about 2,500 rounds a second, so they spare few calls. Writes there waited 3.9 and 3.5 ms for the managers at half load, against 3.6 before, and 5.9 and 5.3 at full load, against 5.1.

## Rounds that overlap

A round began beside the last, a third of a round trip later, while the fleet made under 6,000 a second. That should save a third of a round trip, and we had expected it to be the main gain. It is the commit "Begin a round beside the last, in a form that builds", which was reverted.

| | one at a time | overlapping |
| --- | --- | --- |
| Simulated, 10 gateways and round trips of 5 ms: the median write, ms | 27.9 | 26.2 |
| 40 gateways and 8 ms | 44.9 | 42.4 |
| 40 gateways, and ports that are full | 19.4 | **23.4** |
| The same, with up to eight rounds at once | | **48** |
| 48 real machines with round trips of 1.8 ms: a write's wait for the managers at half load | 3.9, 3.5 | 4.3, 4.3 |
| At full load | 5.9, 5.3 | 5.0, 5.5 |

One round in flight is also what bounds the queue in a narrow port, and a node cannot tell that queue from distance.

## Sparing one in small clusters too

4fd8f3d7 called the slowest at most every 5 ms in any cluster. In a lab on busy cores, the managers then used 0.37 and 0.35 of the servers' CPU under saturated writes, in place of 0.39. That is about 1% of the whole. In one quiet pair of runs on 32 cores, writes did 2,870 a second for each core against 3,050 without it, and reads of a volume with no owner 14,400 against 13,100. It also gave up the hedge, so it was reverted.

## What stands in the way

- **A write waits for one and a half round trips,** and the gateway's own tunnel is half of each. Only a narrower guard or a quicker network removes that.
- **A third of a follower's calls are not rounds.** They are servers' quorum reads, for the 0.9% of reads that do without a slow copy: 2,800 to 5,800 a second at full size. Each still calls every manager. Sparing one would save about a tenth of all calls, but those reads are on the path of a paused server's stall, so it was not built.
- **Writing receipts to a file doubles a manager's CPU.** See [the breakdown](receipts-on-disk.md#where-the-cost-is).
- **The calls to a manager are bounded, but not their bytes.** An independent tester (a model) narrowed one follower to 256 KiB/s and killed the other. There was then no leader while clients wrote, in dae66154 too, and there was one with `never_put_back`. Nothing gives way to the log's heartbeats. The missed receipts, up to 230 kB from each node, can only add to that. It is a known issue.

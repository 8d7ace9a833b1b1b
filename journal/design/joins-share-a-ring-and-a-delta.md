# Joins share a ring and a delta

**The problem.** A start cost the cube of the fleet. Each node sorted the whole fleet again at each join that it heard of, and most joins were urgent news.
On 32 cores, a lab of 400 servers and 120 gateways used 520 s of CPU to start, and one of 1,600 servers did not have its links after 290 s.

**Method.** `perf` over whole labs on tmpfs, on six cores of a busy AMD EPYC, from `up` until every cell of the matrix is up. Benchmarks and a simulation count the work that noise hides.

| share of a start's CPU, before | 200 × 60 | 560 × 16, four disks to a machine |
| --- | --- | --- |
| Sorting the ring | 5.1% | 7.7% |
| Saving the catalog, which lists every node | 3.2% | 2.4% |
| Applying deltas | 1.7% | 1.0% |
| TLS handshakes | 14.5% | 7.1% |
| Go's `sysmon` thread | 9.2% | 18.2% |

## What each change gains alone

| change | measure | before | after |
| --- | --- | --- | --- |
| The ring is incremental (7a85aa07) | One node learns 1,600 servers one by one | 3,250 ms, 1,156 MB | 12 ms, 1.8 MB |
| | The same with 400 | 109 ms | 2.5 ms |
| | Allocated in a start of 200 × 60 | 13.4 GiB | 9.2 to 9.6 GiB |
| Views share their names (359ff28c) | A restart or a verdict, among 1,600 nodes | 122 µs, 117 KB | 44 µs, 28 KB |
| | A first join | 92 µs, 117 KB | 104 µs, 83 KB |
| A gateway's start can wait (5026dbdf) | Watches in a start of 200 × 60 | 18,700 to 19,000 | 16,000 to 17,300 |
| | Allocated in it | 9.2 to 9.6 GiB | 8.3 to 8.9 GiB |
| Gateways get routes (ea390327) | A gateway's first delta, with 314,400 units | 49.6 MB | 7.1 MB |
| | Decoding it | 390 to 500 ms | 104 to 136 ms |

**The ring.** A node's place depends only on the names on its machine. So a join takes that machine's nodes off the ring and inserts them again, by binary search.
The order is the last release's, so both releases agree on who is whose buddy. The fleet is now changed in place under the router's lock, and only its size is read without that.

**A gateway's start.** From level 8 servers hear of it within 2 ms for each node, as they do of a stranger server's. A server that gets a request from an unknown gateway makes an urgent watch.
With 80 simulated servers, a new gateway's first read ends within 30 ms of its join, and after 56 to 134 ms without that watch. Its links are all up after 3.8 s with 200 servers, as before.

**Routes.** A unit's record took 158 bytes, mostly names of fields, and a gateway uses five of them. A route takes 23.

## Whole starts

Runs alternate. Each cell has seconds until every link is up, seconds of CPU, and in brackets the seconds stolen from all 32 cores. These labs have no volumes, and so no routes.
The last column has main's other changes of the day too: up to 5026dbdf, or ea390327 at 440 × 16.

| | ca46262b | before these changes | the ring alone | with these changes |
| --- | --- | --- | --- | --- |
| 100 × 30 | 12, 41 (1); 12, 35 (0); 12, 42 (0) | | | 12, 39 (1); 12, 37 (0); 13, 42 (0) |
| 200 × 60 | 36, 141 (0); 36, 149 (0); 86, 420 (229) | 37, 150 (0); 35, 138 (0); 67, 293 (51) | 35, 133 (0); 36, 146 (1); 41, 159 (3) | 35, 150 (0); 142, 580 (1,495); 41, 201 (2) |
| 440 × 16, four disks | 43, 194 (63); 40, 179 (2); 65, 268 (2) | | | 31, 136 (1); 35, 158 (2); 39, 171 (5) |
| 560 × 16, four disks | Not up in 200 s, 1,147 (89) | 91, 400 (3) | | Not up in 200 s, 1,107 (766) |

At 440 × 16 the median start fell from 43 to 35 s and from 194 to 158 s of CPU. Its watches fell from 21,700 to 13,900, and its allocations from 19 to 11.6 GiB.
Up to 200 × 60 the time and the CPU did not change beyond the noise, since the cube was a twentieth of the work. No lab of 1,600 was run, for lack of memory.
What remains is not made of joins:

- `up` spaces the gateways' starts by the number of cores, which is 25 of the 36 s at 200 × 60.
- A gateway makes 50 first handshakes a second, so 1,600 servers take it 32 s at least.
- That rate is divided by the node's strain. Once the idle nodes' probes, reports and `sysmon` threads fill the cores, the links hardly come up at all. That is what the slow runs show, in both releases.

In a simulated start of 1,000 × 12, the largest costs that grow with the fleet are now each node's one insertion of each other node (7%), and the log's `separateMachines` (0.4 ms for each join).

## What failed, or was not built

| idea | why not |
| --- | --- |
| Keep the old ring until the fleet has grown by half, or has been calm for a while | A prototype sorted 1.1 million nodes in place of 20.2 at 640 × 24, and took the start's CPU from 532 to 417 s. But it needs a timer, and nodes disagree about buddies meanwhile. |
| Copy the ring at each join, and keep it immutable | That is still the cube, with a smaller factor. |
| Expect the ring to help when all nodes start in one instant | They then learn the fleet in a few large deltas. A simulated 640 × 24 took 46.8 and 45.8 s of CPU before, and 45.5 and 44.9 with the ring. |
| Only make a gateway's start wait, as the prototype did | Its first reader then waits for up to 2 ms for each node. A first writer hides this, since its registration was urgent news anyway, so our first test passed without the fetch. |
| Cancel the standing watch, and make it again as urgent | A stranger that kept calling would never let a large delta arrive. |
| Fetch also if the caller's name is a removed gateway's | The server has answered `Fenced` by then, and the gateway believes that for 500 ms. So a start under a reused name stays urgent. |

## A gateway that follows only its open volumes

This was designed and not built. It would take the first delta from 7 MB to about 1, and a new volume's records from 4,320 to none until it is opened.
But a gateway uses routes of volumes that it has never opened, and at the worst moments:

1. A stand-in serves a forwarded piece with no handshake, and must do so while no manager answers. A subscription would put a call to a manager into every first hand-over.
   The sender could supply the route, but only if the log signed gateways' routes, or a client could send its piece to a server of its choice.
2. A gateway keeps an only copy's receipts only if its route shows that the server holds the unit. It could keep them for that server alone, as it does for the trash, but other copies would then not be shown them. That touches safety, and needs a model.
3. A clone's pieces need the routes of all its ancestors.

The routes give six sevenths of the saving in bytes, and change none of this. What is left to gain is a gateway's memory, and deltas of failovers that it does not need. Measure those at 10 PB before paying for the three points above.

**Since measured, and still not built.** Three real managers served 400 servers and 120 gateways that were members and nothing more, in virtual time. Twenty volumes each got a new owner, 100 ms apart, in two rounds.

| | as built | with no gateway told before the first write |
| --- | --- | --- |
| Watches for each new owner | 192; 217 | 92; 92 |
| CPU for each beyond rest, in all 523 nodes, ms | 108; 74 | 82; 38 |
| The claim's median time, with free CPU, ms | 4.6 | 4.5 |

So telling every gateway costs about 30 ms of CPU, spread over 123 machines, once for each mount. It is a third of the cost, and the volume's own 72 copies are most of the rest.
A rack that stays away sends each gateway 64,000 routes, which is 30 ms of decoding in a minute. In a [model of the fleet](a-racks-return.md) clients did not feel it.

A subscription would have to cover every gateway that has an informed client. The leader sees handshakes, and reports list open volumes, but a stand-in is informed by forwarded requests with neither.
So either a client is informed only once a report has been answered, up to a second late, or a stand-in can miss a new owner for that second. The first slows each opening, and the second widens a guard against reverted memory from 20 ms. Neither is worth 30 ms of CPU.

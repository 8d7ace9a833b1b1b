# A fleet against its targets

This is where 400 servers, 120 gateways and 10 PB stand. **A lost rack and its return still miss, and by far.** Of the other targets, one was not run again, and one misses by a second.

All nodes shared 32 AMD EPYC cores. The racks' command is [the earlier one](a-racks-return.md#at-full-size), with even placement. To save its 85 s of set-up, a scratch build played each trial in the same lab, on another rack.
The host took 187 s of CPU in that run's 405. Its time limit ended it before the last two rows, and before the data was read back or errors were counted. No older build took turns with it.

| longest stall, ms | target | 5ad3c88f or just after, with the two rules for links below | an earlier build with counters: two runs, 995 and 577 s stolen | the same with no idle unit, 166 s stolen |
| --- | --- | --- | --- | --- |
| A rack isolated | 100; 150 at worst | **169, 118, 116** | 93, **1,336** | 65 |
| Paused | The same | **416, 110** | 121 | 43 |
| Killed | The same | **995, 490** | **952** | 108 |
| An isolated rack's return | 150 | 83, **237**, 47 | 13, 63 | 21 |
| A paused one's | 150 | 40, **1,027** | **816** | 13 |
| A killed one's | 150 | **4,899, 1,447** | Not reached | 21 |
| Writes on one copy | 0 | 5, in the first killed row | 2, in the 1,336 ms | 0 |

The build with counters lacks those two rules. Only its run with no idle unit came to an end, and that had no error. A rack among hiccups was not played.

| | target | measured |
| --- | --- | --- |
| Messages a second at rest | 5,000 | **4,511**, in one run. It was 5,213. |
| A lone idle cut is named after, s | 5 | 2.9 |
| 1,600 disks: until they serve; memory | 60 s; 10 GiB | Not run again. [Earlier](one-process-for-each-machine.md), 26 s and 9.5 GiB, with 12,300 messages a second. |
| 156 nodes start at once on three cores, s | 30 | **31**, in one run on a busy machine, by looks of 5 s |
| Patterns with a mistake in `bench verdicts` | 6 of 10,000 | 5 |

None of these runs has [the fleet's longer patience for rounds](a-fleet-that-kept-its-managers-late.md), which may spare the collapses below their rounds by servers.

| smaller labs, longest stalls in ms | 32 quiet cores, cd1d36a1 | four cores of a very busy machine, 5ad3c88f |
| --- | --- | --- |
| A rack of six isolated after a hiccup, three times; the median's limit is 270 | 30, 25, 28 | **582, 510, 1,364** |
| A rack of ten isolated among idle units; its return | 65; 12 | 1,473; 1,424 |
| A rack's return at half load, three trials | Not run | 389, 236, 786; ca46262b's were 251, 246, 516 |

That machine was too busy to say whether a return at half load is still [dearer than it was](where-a-pauses-time-goes.md).

## What stands in the way

**The lab's own floor.** Each message wakes a cold process, so 2,400 requests a second take 7 to 13 of the 32 threads before any fault. About 20 are left, which is 2 s of CPU in 100 ms.

| in the first half second, beyond the load's | CPU, s | of the frames |
| --- | --- | --- |
| Isolated | 3.1 to 3.2 | 5,500 to 7,700 probes for detours, 1,500 to 2,800 pings, and 48 to 69 entries |
| Paused | 3.8 to 3.9 | 2,500 to 3,200 probes, 2,200 pings, and 91 to 101 entries |
| Killed | 7.0 to 8.1 | 6,600 to 7,400 probes, 2,300 to 3,000 dials, 1,300 to 2,200 reports, and 105 to 118 entries |

- **A killed rack fills the cores** from 50 ms to 200 or more: they used 27 to 31. Killing twenty processes itself took the lab 160 to 410 ms.
- **A killed rack's return cannot meet its target on one machine.** In a model of 60 servers, each of three restarted servers took 0.32 s of CPU in its first 2 s, and the other nodes 1.7 s together.
  At full size that comes to 17 s, with 4,700 to 7,500 handshakes. So the cores are full for most of a second. On separate machines over a third of that falls on the rack's own.
- **Full cores then make every remedy fire.** The paused rack's return of 816 ms began with 26 to 28 cores in its first 100 ms. Within 2 s it had 13,000 pings, 20,000 probes and echoes, and 4,400 rounds by servers.
  The same row can pass at 40 ms, so the lab is at the edge. A leader that told its fleet of an overload might end this. That is not built.
- **Idle units matter, and we have not shown how.** With none, every row but one met its target. Yet the first half second's CPU is the same with them, and their steps were under 1% of the model's profile.
  That column's host was also the quietest, and its load took the fewest cores. One cause is known: `status` holds the leader's locks while it counts units, and the benchmark asks for it twice in 0.55 s.
  In a restart that takes 9 ms in the model, so about 60 at full size.

**One request for a rack from each survivor would gain little here, so it is not built.** The 50 to 120 entries are about as many as the requests that came to the rack's units, one at a time.
Their Raft messages are under a tenth of the frames. The probes are the largest kind, and they leave before any verdict could stop them.

## What each change gained

| change | alone |
| --- | --- |
| [A late leader still convicts](a-late-leader-still-convicts.md) | In a simulation, an isolated rack is marked down in 0.7 s, and not in 2.6 or never. |
| An `ack` that shared a write with a reply made that write count for nothing. So every later call was acknowledged too. A renewed watch began it, 20 s after a start. | 110 of 647 messages a second in a lab of 48 nodes. Short labs and the simulation never show it, which is why [our last try](a-lost-racks-bystanders.md#what-failed-and-wrong-guesses) was dropped. It has no test. |
| A process echoes no probe that waited a second in its socket. | A paused server's wake causes 335 to 418 frames in the test, and not 1,249. The table shows that this does not end the collapses. |
| `status` writes one sentence for a restarted pair, and not one for each unit. | 9 ms in place of 13 in the model. It came after the table's runs. |

## Making volumes

On 383 machines the leader made 60 to 200 small volumes a second, and fewer as they grew in number. We profiled the last 2,000 of 8,000 in a simulation of 60 servers.

| CPU for each volume, ms | before | after |
| --- | --- | --- |
| The leader's command | 2.0 | 0.5 |
| Of that, describing the new volume, with the leader's locks held | 1.24 | 0.07 |
| Applying its entries, on each manager | 0.22 | 0.12 |
| The leader's and followers' deltas | 1.0 | 1.0 |

The description looked at every other volume. And finding a request among the last 4,096 copied each of them. In virtual time the rate is 1,400 a second either way.
On real machines a command also waits for the slowest of 120 gateways, which we did not change.

Thin volumes are bound by the servers. At full size, 314,400 units took 47 s, in which the servers used 570 s of CPU, the gateways 198 and the managers 151. Two fifths of the leader's went on encoding and signing deltas.

**The wrong messages had two causes.** A follower that lost sight of the leader for 100 ms withdrew its copy of a command. All copies share one run, so the others were told of a change of leader, and that stayed the last word for 14 s.
And a leader too busy to answer its followers left the command without their word that it is not revoked. The messages now name the overload, and a reason that is 3 s old is not repeated.

## Not mended

- **Idle units need the managers for 30 to 60 s after a server's loss,** where ca46262b needed them for seconds. If most managers restart in that time, those units wait for the server itself. Any rule that holds a request has this window, and [the other options](a-racks-return.md#idle-units-and-lost-managers) stand as they were.
- **A `slow` verdict fails over its server's idle units.** That is a twentieth of a rack's, and it fails no request. Where the slow server is the primary, a client has no other way to its secondary.

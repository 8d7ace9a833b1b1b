# Slow servers

## The problem

Every write waits for both copies, so one crawling disk holds up every unit that it has a copy of. With one of 59 machines capped at 50 operations
a second, the longest requests took 3.2 to 5.2 s, and `status` blamed nobody. The only rule asked whether a disk finished *anything* in a second.
Such a disk does, every 400 to 900 ms, so the timer started again while the queue grew. A disk that had hung was found, but each unit then found it out for itself,
at a second each.

The same rule also erred the other way. It asked no witness, and in three full-speed fills of a 400 × 120 lab it dropped healthy copies 38, 46 and 90 times.
That matters more than the stall: a false approval puts irreplaceable data on one disk.

## What to compare

| option | result |
| --- | --- |
| How long writes wait, against the partner's worst wait of the last 10 s | A prototype. It took 8.0 to 8.9 s down to 0.56 to 0.75 s, and to 0.43 to 0.51 s on separate machines. Not kept, for the reasons in the next two rows. |
| How long writes wait, on the same writes | Rejected on paper. Clients with a fixed number of requests in flight put the whole queue at whichever server has a little more to do. Its waits are then many times its partners', with nothing wrong. |
| Time for each unit of work, as each server has seen it | Rejected on paper. A disk or link with a cap looks infinitely quick below it, and in an even cluster the busiest server reaches it first. Cloud disks all have caps. |
| A fit of latency to throughput over the fleet, as in Alibaba's Perseus | Not built. It needs minutes of samples at the managers, and the aim was 600 ms. |
| **A server that falls behind asks three partners to do ten times its work in the same time** | Chosen. It tests the definition itself, and a healthy cluster never runs it. |

The doubt is cheap and local: a sum that grows while writes wait for the disk, and falls by an allowance for each sync, request and MiB that it finishes. An overloaded
disk finishes more for each sync, so load lowers the sum. The trial is 64 synced writes, sized and timed from the doubtful server's own work.

Each further condition answers one way of being wrong:

| a healthy server could look slow because | so |
| --- | --- |
| A hot volume saturates both its copies, and the other partners are idle. | The partner that shares most of the waiting writes must not fail. |
| Small random writes cost the disk far more at the next checkpoint than in the journal. | Four writes count as a sync in the trial. |
| It is flushing after a flood. | Writing over 100 MiB a second earns up to 2 s. |
| Reads of video keep the disk busy. | Reads that take over 1 ms count as work. |
| The machines lack processors. | Nobody is judged by, or judges, a process that has lately been a tenth as late. The sum counts ticks, not time. |
| All disks are slow, and this one's turn for a checkpoint has come. | A witness must sync in 12 ms, however little the doubtful disk did. |
| Some servers are of a slower kind, or share a cause. | With more slow servers than the brake allows, none gets the verdict, and they get their copies back. They could never all be rebuilt. |

## Links

A link gets the same trial, with round trips to a third server. The trouble is that all that the server says goes through its own full port. In the lab that queue grew to 1 or 2 s.

| one server throttled to 10 MiB/s, with about 50 offered | longest request, s |
| --- | --- |
| b0dc396, which waits for as long as the fault lasts | 4.2 in a fault of 5 |
| Four slow round trips in turn, on a new connection with no backlog | 5.2: the handshake never finished |
| The same on the connections that stand | 5.2: the four took 2.6 s |
| Echoes that overlap, for 0.4 s | 3.0: the word to the partners took 2.1 s |
| ... and the word as a flag in each reply (`bf48fad`) | 2.9, 4.0, 5.3, 5.0, 5.1. Replies wait in the same queue. |
| **... and a witness that passes, and finds the link late itself, acts at once** | 1.5, 1.7, 2.5, 3.2 |

That misses the aim of 0.6 s. The doubt takes 0.55 s, and the question 0.15 to 0.7 s more. In the two worst runs most witnesses failed the first trial, which asked 200 MB/s each way of
four cores that the whole lab shared. A doubt that the partners raise would avoid the queue, but only the server knows how many bytes its link carries, and without that a busy link looks slow.
[The leader now adds that up from outside](full-ports.md), which replaced the last row.

## Who is told

| option | why not |
| --- | --- |
| Only the log | A report, a round of the classifier and a delta would come before the first request to drop a copy. A disk that paused once would get a verdict. |
| Only the partners, again and again, as in the prototype | No brake, nothing for `status`, and a restart forgets it. |
| **The partners once, for three windows; then the log's verdict keeps the server out** | Chosen. If the brake withholds the verdict, the word simply lapses. |

A capped disk passes a one-block probe as soon as it is idle, which had made it go in and out of `disk-hung`. So the way back is a burst of 64 writes of 256 KiB. The prototype's fixed
5 ms a sync would have kept a hard disk out for good; a burst that misses its mark is now compared with the partners'. A restarted server takes its verdict from the log.

## The old rule

It stays for what no trial can settle: a partner that is silent though witnesses reach it, and fleets too slow or too busy to bear witness. It has become a comparison too. Its second
grows to ten times the longest wait that the server has lately seen end well, in its own timers, its own disk or any follower. A follower that answers gets three times that, since it would say if it were slow.

| six disks all capped at 50 operations a second | approvals |
| --- | --- |
| At least 1 s for every follower | 4, the first after 1.3 s |
| At least 3 s for one that answers | 2, after 4.2 s |
| Three times the whole wait (chosen) | none, in one run |

The price is that a hung disk among hard disks, or in a cluster that is overloaded, holds its clients for 3 to 7.5 s instead of 1 to 3.

## Measured

Six servers on four cores, with the editing mix at 1,400 requests a second. One server has its own ext4, capped at 50 operations a second for 8 s. The builds alternate, and every answer is checked.

| | b0dc396 | `c6c3303` |
| --- | --- | --- |
| Longest request, ms | 6,938, 7,292, 6,497 | 359, 558, 240 |
| Named after | never | 2.6, 3.2, 2.6 s |
| p99 of a second once it is named, ms | 900 to 6,800 | 7 to 11, as when healthy |

Two earlier builds gave 443 and 593 ms. With 4 KiB requests alone it was 1,652 against 256 ms. A frozen file system, once known, had cost a second for each unit; now no write to any of its 21 units waits.

| nothing is slow beside the rest | approvals | slow verdicts |
| --- | --- | --- |
| A fill at full speed, at 40 × 12 on four cores; two runs | 0 | 0 |
| The editing mix at full speed on a real disk, beside 16 busy loops | 0 | 0 |
| Every disk capped at 50 operations, or at 20 MiB, a second | 0 | 0 |
| Every link throttled to 20 MiB/s | 0 | 0 |
| 40 × 12 on four cores, starved of processors, at `af0ab3e` | 3, against none for b0dc396 | 0 |

In the last row the links to one server went from detour to detour, and three writes got no answer for 7.5 s. None of this has run on separate machines or hard disks.

A quarter of the classifier's generated patterns now also have a slow server, one that pauses, or too many slow ones. They are drawn last, so each seed keeps its cuts. In 2,000 patterns all 274 slow
servers were named, and nothing healthy was fenced or evacuated. One pattern had a mistake, and it has no slow server. Brief verdicts on servers that deserved none rose from 39 to 55 in 126 patterns; we did not trace those.
The first rule made one mistake in 1,000: it named a server that deserved no verdict, probably while the other slow ones were cut from the managers. Servers that are not heard from now count towards the brake.

With [choked servers](full-ports.md) drawn too, 10,000 patterns had all 1,248 slow servers named, and a mistake in 8 patterns, as before. Needless `link` verdicts had risen from 9 to 59, and 46 of those come from two patterns
that have a pausing server. Without it they give 10. But that is mostly chance: both are racks that flap for 0.6 s on idle links, and the extra reports shift the model's random numbers. Over 16 other draws
each, they gave 0 to 28 needless verdicts, 5.7 on average with the slow server and 3.9 without.

## A row for the slow disk

Those disk figures needed root, for a loop device and a cap from the kernel, and so the stall table had no such row. Caps differ between the two versions of cgroups, and a benchmark that needs root is seldom run.
The row now puts the server's folder on a FUSE file system in a mount namespace. That does 50 operations a second of up to 128 KiB, and charges two for a sync. It is a model, but it gives about the same figures as the real cap, and works for an older build too.

| `slow-disk`, 15 s, alternating | b0dc396 | `b00b87f` |
| --- | --- | --- |
| Longest request, ms | 12,181, 1,812, 7,789 | 446, 358, 415 |
| Named after | never | 2.5 s |

With every disk capped at 200 or at 50 operations a second (`even-disks`) there was no verdict and no degraded write.

The stall is the doubt's 400 ms. In a timeline the trial took 6 ms more, and the approvals 5. We left the 400 ms as it is. The capped disk finished one sync in that time, so nothing tells it from a
disk that pauses once, and a shorter doubt would put every such pause of 0.3 s on one copy.

## Wrong guesses

- The first version convicted after 0.6 s in one run and 7.9 s in the next. We blamed noisy witnesses. A rounding had made the trial's writes a few hundred bytes larger than the limit, and the partners refused it as invalid.
- The wait was first capped at half the deadline alone. With a deadline of 2 s that was below the old 3 s, and the simulation's overload test took approvals again.
- A slow server first counted towards the brakes like a dead one. In a cluster of six it then held back a dead server's rebuild, so the count is one-sided.
- The replica's random test began to fail on one seed in 3,000. The cause was older: a new primary whose disk was still busy started no resync until its next request.

## Left open

A disk that is ten times slower but within the allowance, say 2 ms against 0.2, gets no verdict: one copy is a worse state than that. Only writes raise a doubt, and a
link's only on a primary. A slow server that has been emptied still counts towards the verdict's brake until it is mended or removed.

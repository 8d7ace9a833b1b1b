# One process for each machine

## The problem

400 machines of four disks are 1,600 servers. With a process for each, that fleet served after 101 s in 29 GiB, against targets of 60 s and 10 GiB.

We first measured where that went. The fleet's figures are from `causeway bench fleet --parts idle --servers 1600 --disks 4`, and the parts from labs of 12 and 120 servers, by `smaps_rollup` and heap profiles.

| memory | each | in that fleet, about, GiB |
| --- | --- | --- |
| A process with nothing to do: Go's runtime, the least heap and its garbage, and tables made at the start | 9 MiB | 14 for servers, and 1 for gateways |
| One end of a link: cipher states, a reader's stack and the peer's record | 15 to 25 KiB | 5 at servers, and 5 at gateways |
| The list of nodes, in a view, a directory and a ring; and the server itself | The rest, about 2 MiB | 3 |
| Managers | | 0.7 |

The start took 2,550 to 2,640 s of CPU, two thirds of it in servers. Of the 101 s, 75 are the lab's own pause between gateways, which allows for their 192,000 handshakes.

So half of the memory is the process, and a third its links. Four servers in one process, each with links of its own, would by this table take about 19 GiB, and start no sooner. We did not build that.

## The design

**A name says where a server is.** The process has one credential, and its servers are named after it: `store7:2`. No credential's name has a colon. So the handshake proves every bay as it is, the directory needs no map from servers to hosts, and a new disk needs no new credential.
The plan had been a credential for each bay, all shown in the hello. Each added disk would then have needed a new handshake with the whole fleet. The price of ours is that an existing server cannot move into a list under its old name, and that one revocation covers a whole machine.

**All the `Peer`s between two processes share a trunk.** That is the old `Peer`: one connection, one queue of calls, and one judgement of the link. A `Peer` now only says which server is at each end. No user of `link` had to change.

**A bay can be vacant.** Each connection begins with a table of the bays, and gets it again at each change. A vacant bay's `Peer` shows what a dead process's would: a cut link, a port that refuses, and a growing silence. So verdicts, probers and failovers needed no new rule.
A call names the start of the server that it is for. A new start gets a new turn, and so all unanswered calls in order.

**A hung disk stops no reader.** Each bay has a window of 4 MiB on each connection, as in HTTP/2, and the calls that it has yet to start wait in a queue of their own.

| for a full bay | why not |
| --- | --- |
| Stop the reader, as a lone server does | It stops the other bays' calls, and the pings. |
| Refuse calls, as the plan said | Calls must keep their order, so all that follow are refused too, and sent again. A disk that is merely saturated would waste the link that the others share. |
| Limit the calls in flight, at the caller | A cancelled call still holds memory at a hung disk. |
| Tell the caller to pause | What is in flight by then has no bound but TCP's buffers. |
| A connection for each bay, made at its first use | An idle fleet would meet the target. But every gateway uses every disk, so a real one would have all 232,000. |

These were weighed on paper.

**Each server still follows the log by itself,** since applying a delta may wait for its disk. The link is told of the newest view that any of them has, and their views share records that are equal.

**The process is its servers' systemd.** It starts each by itself, starts one again if it fails, and reads the list again at `SIGUSR1`.

## What we found when we looked for shared fates

| | what was done |
| --- | --- |
| `preadv2` with `RWF_NOWAIT` starts a read of what the cache lacks, which can wait for a hung disk's queue. We make that call without telling Go, so it would stop every bay. | A bay first asks `cachestat`. Before Linux 6.5 it always reads on another goroutine. This was found by reading, since FUSE refuses that flag. |
| Go ends a process at 10,000 threads, and systemd refuses one at `TasksMax`. A hung disk keeps a few hundred. | Both limits are raised. |
| A server's directory stayed open after it had stopped, so its disk could not be unmounted. | That descriptor is pointed at `/dev/null`. |
| A dead disk's server keeps its old address in the log, when its machine moves. | A join moves the whole process. |
| A meter of a port counted a shared connection once for each bay, and a bay's copies took its neighbours' traffic for its clients'. | One server of each process is asked, and a bay counts its own bytes. |
| **A killed process with a thread in a hung disk keeps the locks of its healthy disks.** | Not mended: see the known issues. The lock is what keeps a successor from writing beside unfinished writes. An orderly stop frees them. |
| A panic in one server ends all. | It stays so. The servers of one machine are in one rack. |

## Results

On 32 EPYC cores, in turn. The first run of each met a host that took 1,100 to 1,700 s of their processors: the separate processes were not up within 240 s, and the shared ones gave the figures in brackets.

| 1,600 × 120 | a process for each disk | for each machine | 400 × 120, [earlier](keepalives.md) |
| --- | --- | --- | --- |
| Serving after, s | 101, 104 | **25.7, 25.5** (27.5) | 24 |
| Every link is up after, s | 145, 146 | 36, 35 (60) | 33 |
| CPU until then, s | 2,555, 2,636 | 486, 545 (884) | |
| Memory, with shared pages counted once, GiB | 29.5, 29.3 | **9.5, 9.6** (10.0) | 7.1 |
| Of that: servers; gateways; managers | 22.9; 6.0; 0.7 | 6.4; 2.7; 0.4 | |
| Cores at rest | 8.6, 8.9 | 3.3, 3.7 (7.9) | 2.3 |
| Messages a second | 13,800, 13,500 | 12,400, 12,200 (14,200) | 5,800 |
| The slowest of three lone idle cuts is named after, s | Not taken | **5.4, 5.4** (4.4) | 4.6 |

The second column also has [the scheduler](one-scheduler-for-background-work.md), and 21 s of its 25 are again the lab's pauses.

With a FUSE disk that hangs, on four busy cores, `TestAHungDiskHoldsUpNoOtherInItsProcess` gave the volumes beside it waits of at most 37, 45 and 72 ms, and those on it 530 to 760 ms. No real device was hung.
A run of 27 random faults under checked load had no error and no wrong answer. It took bays out and put them back, also on detours and in isolation, and killed and paused whole processes.

## What sharing cost, and a processor for each bay

We then ran `causeway bench load` with twelve clients on three machines of four disks, on 32 EPYC cores, three times each in turn. The faults struck a whole machine, at 3,600 requests a second.

| | a process for each disk | for each machine, as first built |
| --- | --- | --- |
| Mixed 4 KiB, thousands a second | 52, 58, 55 | **42, 48, 47** |
| The servers' CPU for each, µs | 121, 108, 117 | 82, 86, 82 |
| `editing`, thousands a second | 23, 27, 25 | 26, 15, 25 |
| The longest wait with no fault, ms | 30, 252, 58 | 208, 72, 232 |
| At a kill | 48, 48, 52 | **117, 137, 101** |
| At a pause | 56, 51, 77 | **99, 341, 369** |

So sharing had doubled the number that matters most. We suspected the port closer, and then the leader's test for an ended process. Both worked. A log of how long nodes took to answer the leader showed under 1 ms at gateways, and 8 to 24 ms at these servers.
The governor keeps an idle process on one processor, and adds more only after two looks of 20 ms. Four servers' failovers were waiting in one queue.

**A process now keeps a processor for each bay.** These are the longest waits on four busy cores, with 1,200 requests a second. Each pair was run in turn.

| ms | | |
| --- | --- | --- |
| A kill: one processor; all four | 176, 184, 177 | 81, 77, 143 |
| A kill: separate processes; shared, with this rule | 200, 223, 138 | 76, 102, 150 |
| A pause: the same | 413, 121, 247 | 60, 69, 117 |

**The rule has not been timed on a quiet machine, and the fleet's figures above are from before it.** In a lab of 30 machines, a process took 12.2 MiB with it and 12.0 without. It probably gives back some of the CPU that one processor's batches saved.

Servers with a process to themselves pay a little too. `BenchmarkRead` in `link`, at 4 KiB and a depth of 32, took 3.6 to 4.8 µs a call before the trunks and 4.2 to 4.6 after, in five turns on a busy core. The medians are 4.1 and 4.5. We did not look for the cause.

## What stands in the way now

- **Reports.** Each server still sends its own to each manager, which is about 10,000 of the 12,300 messages. Their pace is shared among 1,720 nodes, which is most likely why an idle cut takes 5.4 s to be named, against a target of 5. One report for a process, with one row of cells and a status for each bay, should bring both to the third column. It is not built.
- **Memory.** A process with four servers and 200 links takes 16 MiB, of which 9 are the process's own. Of those, 1.2 MiB are the tables of the erasure code, 0.7 the log's queue and 0.5 a gateway's test of its port, whether or not they are used.
- **The start** is now the lab's pauses, and then about 500 s of CPU for some 58,000 handshakes and 1,720 joins.

## Wrong guesses

- We expected the change to reach into every user of `link`. Giving a vacant bay the looks of a dead process kept it inside.
- We took the 101 s for the fleet's own slowness. Three quarters were the lab's pacing, which goes by the number of processes that a gateway must meet.
- A disk that was put straight back found its directory still locked, logged an error, and lost two seconds. It now waits for its predecessor.

# Reading round a shard

## The problem

An archive's byte is on one server. If that server is dead, paused, slow or cut off, a viewer has 42 ms. A decoding reads eight shards for one, so doing it freely would turn an overload into a collapse.

## The rule

A gateway asks the one shard. If that is late, it decodes **the same range** of k others, block by block, so that different bad blocks in four shards are no loss.

- [The rules for hedges](hedged-reads.md) say when it is late. A decoding is charged as k hedges.
- It is done only while k other servers are prompt. In an overload none is, so nothing is added.
- A server that is silent, or has lost lately, is passed over from the start. A read that nobody waits for tests it, and stays out long enough for the link to find a detour.
- Sources outside the late shard's rack come first, since the fault may be the rack's. The rest take turns by row.
- A late source is replaced only if the spare shards could stand in for all that are late. If more are, the queue is at the gateway's own port.

Two options were weighed on paper. Always reading k+1 shards costs nine times the traffic for small reads. Decoding whole rows costs 8 MiB for a read of 4 KiB.

## Figures

In the simulator, three viewers read 256 KiB frames, two directly and one through `attach`. The longest wait was about 11 ms for each of these:
a server killed, without power, paused, cut off, cut off with a detour, wiped or flapping; a slow link; a slow disk; a lost rack; a fenced gateway. Ten of those milliseconds are the hedge's patience.
Twelve seeds, each with three rounds of three faults at once and the loss of a leader or a gateway, had no wrong or failed read, and waited 11.7 ms at most.

In a lab on shared cores, `fio` read 96 MiB/s through two kills and a pause. Its slowest read took 28.7 ms.

**With larger frames it missed its target.** `causeway bench archive --runs 1 --duration 4s --size 1GiB` ran three times at `cc9d55cd`, on 32 cores of an AMD EPYC.
Nine viewers read 4 MiB frames from one shared disk, 860 MiB/s in all, and about 860 frames a run. The host took 11.4, 0.1 and 0.7 s of CPU in the three.

| fault | slowest frame, ms | frames over 42 ms | target, ms |
| --- | --- | --- | --- |
| None | 29, 30, 27 | 0, 0, 0 | 42 |
| A server killed | 59, 48, 35 | 1, 1, 0 | 42 |
| Paused | 48, 32, 45 | 1, 0, 1 | 42 |
| Cut off | 114, 47, 49 | 20, 4, 2 | 42 |
| A rack cut off | 81, 70, **627** | 42, 22, 88 | 100 |

No read was wrong or failed. A healthy frame takes up to 30 ms there, which leaves too little for 10 ms of patience and a second trip to the disk.

## Where that time went

I traced every fetch: when it began to decode, which shards it asked, and when it ended. A healthy fetch of 1 MiB took 3.5 ms, and a decoding 10 to 13.

The long frames were not waits for the dead server. **Each late chunk of a frame read eight shards of its own,** though its neighbours were reading three of them already.
A frame with three late chunks cost 25 MiB, and with four 36. When that made the disk or the cores late, chunks on healthy servers began to decode too.
One trace, on four shared cores, had 34 decodings in 200 ms, most of them round healthy servers, and fetches of 260 ms. That fits the 627 ms, and its tenfold count of decodings.

So the fetches of one row that run at the same time now share their calls (`coder/party.go`). A frame costs at most a row, and as a rule 8 MiB, which is the least that can decode it.

These are alternating runs on the same 32 cores, with `--duration 3s --size 768MiB`. The viewers read a volume that had shed its copies, so each piece asked its unit first.
The host took 37, 0.2 and 0.1 s of CPU in the runs without sharing, and 3.9, 0.1 and 0.5 in those with it.

| fault | slowest frame without, ms | with sharing | frames over 42 ms without | with |
| --- | --- | --- | --- | --- |
| None | 292, 22, 28 | 25, 29, 36 | 36, 0, 0 | 0, 0, 0 |
| A server killed | 470, 34, 45 | **58**, 30, 32 | 185, 0, 2 | 2, 0, 0 |
| Paused | 50, 35, 47 | 28, 29, 37 | 2, 0, 1 | 0, 0, 0 |
| Cut off | 73, 79, 99 | 36, 27, 41 | 8, 6, 10 | 0, 0, 0 |
| A rack cut off | 82, 58, 97 | 73, 68, 56 | 14, 12, 10 | 6, 12, 7 |

The median decoding fell from 10.1, 11.4 and 13.5 ms to 7.4, 8.1 and 8.5. On four shared cores, with two thirds of that load, a lost rack's median fell from 1,061 and 1,181 ms to 219 and 165.

What stands in the way now is the healthy frame: its slowest takes 25 to 36 ms on one disk that twelve servers share. A fault adds 10 to 20 ms of patience, which is four times the median fetch, and 8 ms of decoding.

With a rack lost, some decodings still asked that rack's parity server, and waited for it. `6d6ba169` had a decoding also wait for its neighbours' late calls, and count on none in the late shard's rack.
On four shared cores, with three viewers, the medians of four runs were 72 and 42 ms with it, and 39 and 40 without. So it is reverted.

Reads of the archive's own export share nothing. The shards' servers check each of those against changes of access, and an earlier call could have missed one.

## The cost of a healthy read

These are three runs at `cc5bf34a` on the 32 cores, reading the archive and its snapshot from the disk in turns. The host took 21, 21 and 6 s of CPU.

| | archive | two copies |
| --- | --- | --- |
| 1 MiB, MiB/s a core | 453, 503, 584 | 418, 501, 503 |
| 1 MiB, MiB/s | 2,044, 1,957, 2,103 | 1,782, 1,986, 2,042 |
| 4 KiB, IOPS a core | 6,961, 7,868, 7,447 | 6,699, 7,527, 6,964 |
| 4 KiB, IOPS | 42,371, 56,172, 53,343 | 52,535, 62,524, 57,143 |

So a read of the export costs no more CPU than one of copies. But small reads reached 7 to 19% fewer a second, and I did not find out why.

A volume that has shed its copies asks its unit first. These are the medians and ranges of three runs at `760c5537`, on four cores of a busy host, beside another volume's snapshot.

| | shed | two copies | cost, against a target of 120% for 1 MiB |
| --- | --- | --- | --- |
| 1 MiB, MiB/s a core | 484 (441 to 492) | 527 (522 to 543) | 112% (107 to 118) |
| 4 KiB, IOPS a core | 4,640 (4,325 to 5,141) | 7,172 (6,556 to 8,849) | 166% (141 to 172) |

Two earlier series on those cores gave 119% (114 to 124) and, with the host overloaded, 127% (103 to 157) for 1 MiB. So that target is met narrowly, if at all.
Only the unit's call stands in the way. An owner could remember which ranges it has not written, but the unit is also what orders the read and checks its access.

## Mistakes

- The read that tests a server outlived its gateway. It now ends with it.
- `sync.OnceValue` round a call hung the simulator, whose clock cannot move while a goroutine waits for a mutex.

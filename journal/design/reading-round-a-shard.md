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

**With larger frames it misses its target.** `causeway bench archive --runs 1 --duration 4s --size 1GiB` ran three times at `cc9d55cd`, on 32 cores of an AMD EPYC.
Nine viewers read 4 MiB frames from one shared disk, 860 MiB/s in all, and about 860 frames a run. The host took 11.4, 0.1 and 0.7 s of CPU in the three.

| fault | slowest frame, ms | frames over 42 ms | target, ms |
| --- | --- | --- | --- |
| None | 29, 30, 27 | 0, 0, 0 | 42 |
| A server killed | 59, 48, 35 | 1, 1, 0 | 42 |
| Paused | 48, 32, 45 | 1, 0, 1 | 42 |
| Cut off | 114, 47, 49 | 20, 4, 2 | 42 |
| A rack cut off | 81, 70, **627** | 42, 22, 88 | 100 |

No read was wrong or failed. A healthy frame takes up to 30 ms there, which leaves too little for 10 ms of patience and a second trip to the disk.

The 627 ms is **not explained**. That run also decoded ten times as many pieces as the other two, more than one for each MiB read.
The benchmark did not count all pieces then, as it does now. My guess is that the rack held three shards of data, that decoding them queued, and that the gateways then cut reads smaller.

On four shared cores the same rows gave up to 2.3 s, and 452 ms with no fault at all. The lab had used the cores up.

## The cost of a healthy read

These are three runs at `cc5bf34a` on the 32 cores, reading the archive and its snapshot from the disk in turns. The host took 21, 21 and 6 s of CPU.

| | archive | two copies |
| --- | --- | --- |
| 1 MiB, MiB/s a core | 453, 503, 584 | 418, 501, 503 |
| 1 MiB, MiB/s | 2,044, 1,957, 2,103 | 1,782, 1,986, 2,042 |
| 4 KiB, IOPS a core | 6,961, 7,868, 7,447 | 6,699, 7,527, 6,964 |
| 4 KiB, IOPS | 42,371, 56,172, 53,343 | 52,535, 62,524, 57,143 |

So a read costs no more CPU than one of copies. But small reads reached 7 to 19% fewer a second, and I did not find out why.

## Mistakes

- The read that tests a server outlived its gateway. It now ends with it.
- `sync.OnceValue` round a call hung the simulator, whose clock cannot move while a goroutine waits for a mutex.

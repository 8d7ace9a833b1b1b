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

On four shared cores, `causeway bench archive` gave waits of up to 2.3 s for a lost rack, and 452 ms with no fault at all. The lab had used the cores up, so that says nothing about the rule.

## Mistakes

- The read that tests a server outlived its gateway. It now ends with it.
- `sync.OnceValue` round a call hung the simulator, whose clock cannot move while a goroutine waits for a mutex.

# Where a request's time goes

## The problem

The fleet's last run stalled for 340 ms with no fault, and nothing said what its requests had waited for. Gateways had one histogram, of the whole wait.

## The measure

Gateways and servers follow one request in eight through its phases (`internal/base/spent`), and `scripts/phases.py` turns two scrapes of many nodes into tables.

| option | why not |
| --- | --- |
| A histogram for each phase | The slowest 1% of each phase are different requests, so they do not add up to a slow one. Instead each request's phases are summed in the bucket of its total. |
| Every request | Its clock readings and its trace cost about 600 ns, which is 3% of a gateway's cached read. One in eight costs 75 ns in each node (`BenchmarkRequest`), so 0.4% of a cached read. |
| Every eighth request | A client's pattern could keep step with it. The sample is random. |
| Clock readings in the replica | It is a pure core. The server asks it after each event what the traced requests wait for. |

A gateway does not see the time that a request waits unread in its client's socket, nor the reply's wait in the kernel. The client's own figures have those.

[The fleet's table](where-the-time-goes.md) uses it. It also found [the windows that starved clients](../bugs/overload/windows-starved-clients-among-hiccups.md).

## The skewed mix on one machine

This is 88ac1bef with 6 servers, 3 gateways and a client of depth 32 on each: 70% reads of 4 KiB, zipf 0.99, cached. The machine had 32 quiet EPYC cores and one virtual disk.
Three runs served 46,800, 41,500 and 43,000 a second. The rows are of the last, in ms. Clients saw a median of 1.42 and a p99 of 7.4.

| at the gateways | in all | its queue | managers | network | server | a secondary's word | reply |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Reads, the middle half | 0.79 | 0.03 | 0 | 0.54 | 0.05 | 0.11 | 0.07 |
| Reads, the slowest 1% | 5.3 | **2.9** | 0.75 | 0.87 | 0.48 | 0.28 | 0.08 |
| Writes, the middle half | 3.7 | 0.70 | 0.80 | 0.50 | 1.6 | | 0.08 |
| Writes, the slowest 1% | 7.6 | **2.9** | 1.2 | 0.90 | 2.5 | | 0.15 |

| at the servers | in all | its queue | disk | then the other copy |
| --- | --- | --- | --- | --- |
| Reads, the middle half | 0.01 | 0 | 0.01 | 0 |
| Reads, the slowest 1% | 1.5 | 0.58 | 0.56 | 0.32 |
| Writes, the middle half | 1.5 | 0.01 | 0.93 | 0.58 |
| Writes, the slowest 1% | 4.8 | 0.02 | 1.4 | 3.4 |

The slowest wait in the queue for an earlier write to the same block. A typical read is nearly all network, which here means waiting for two processes to wake and to finish their batches.
The middle gateway used 0.69 cores, the middle server 0.53 and the middle manager 0.19. The collector paused none of them for over 0.2 ms a second.

### The roofline

These are µs of all nodes for one request of the mix. The parts' costs are those measured for the design, on another virtual machine, so the sum is rough. The counts are from [the switches](fewer-rounds.md#each-lead-alone).

| part | count | each | µs |
| --- | --- | --- | --- |
| Sealing or opening 4 KiB, with the nonce's pass | 2.6 | 1 | 3 |
| Checksums and our own copies | About 5, estimated | 0.3 | 2 |
| A TCP message, both ends, nobody asleep | 2.0 between nodes, and under 1 with the client | 4 | 11 |
| A cached read; a synced append, in a batch | 0.7; 0.19 | 2; 40, by our profile | 9 |
| **With nobody ever asleep** | | | **25** |
| A wake-up | 0.94 | 35 to 50 | 33 to 47 |
| **The limit on this machine** | | | **58 to 72** |
| Measured | | | 133 to 141 |

So the mix is at about twice the limit. In a profile on busy cores, half of it is the kernel, which is about that limit. The other half is our own code and Go's, with no hot spot.

## The tail with no fault

At 45,000 IOPS on 27 machines, whose hosts took up to 1.3 of 4 cores, the median was 13 ms, p99.9 95 and the longest wait 177. Nobody fell behind.
A typical read spent 5.8 ms in the gateway, of which 4.3 were its round trip to the server. A typical write spent 16: 4.4 on that trip, 5.5 at the server and 5.7 on the managers.
**The median is about two round trips and 1 to 3 ms. The aim of a p99.9 within 10 ms of it is missed,** and cannot be shown on hosts that pause for 20 to 40 ms.
The slowest 0.1% of writes spent 30 ms at the server, mostly on the other copy, 20 on the managers and 18 in the network. No phase of ours stands out.

A process has one processor until it is busy, so a long step holds its requests up. With 396,000 units, a gateway had no step over 5 ms in 20 s.
In a model of its heap, collecting left the p99.9 at 6 ms, which was also that busy machine's noise. A server with 33,000 units, sixteen times the fleet's share, spent up to 76 ms at a time on counting chunks for its scrub. That was not mended.

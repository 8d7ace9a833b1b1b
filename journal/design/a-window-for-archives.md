# A window for an archive's upkeep

## The problem

Gateways encode, check and rebuild shards, since they have links to every server. The servers pace that work as they do a move, and I expected that to be enough.
It is not. A move crosses two servers' ports, but here a whole row, 8 MiB in and 11 out, crosses **the gateway's** port at once, ahead of its clients' answers.
A benchmark showed it first, as 739 ms at the editors' 99th percentile. Its cores were used up, so I confirmed it in the simulator.

## The choice

A fixed rate would be wrong for most ports. So a gateway's steps share one window of chunks for each direction.
It grows while chunks cross in about the least time seen, and shrinks by a third when they queue, or when a server says that its clients wait.
The server's own time is taken off. A chunk that is long in coming gives up its place, or one paused server would stop all work.

The simulator had 1 Gbit/s ports, 96 MiB of data, and viewers on the same gateways (`TestEncodingAndRepairLeaveViewersOnTime`).

| work | viewers' longest wait, without | with | it took, without | with |
| --- | --- | --- | --- | --- |
| Encoding | 415 ms | 16 to 30 ms | 4.8 s | 4.3 to 4.7 s |
| Verifying | 30 ms | 10 to 16 ms | 1.3 s | 1.3 to 1.5 s |
| Repair | 33 ms | 9 ms | 1.7 s | 1.4 s |

With real processes, 25 editors worked on another volume of the same disk (`causeway bench archive`, three runs at `cc5bf34a`, on 32 cores of an AMD EPYC).

| work | MiB/s | editors' 99th percentile before, ms | during | their slowest, ms |
| --- | --- | --- | --- | --- |
| Encoding and comparing 1 GiB | 62, 107, 69 | 11, 13, 10 | 12, 13, 13 | 31, 35, 41 |
| Rebuilding one shard, by its own bytes | 40, 50, 36 | 8.3, 8.9, 9.2 | 9.1, 13, 9.8 | 15, 23, 17 |

On four cores of a busy host, at `760c5537`, the editors were **not** on time. Their slowest request took 72 to 89 ms while 384 MiB were encoded, compared and shed, at 17 to 22 MiB/s.
It took 43 to 62 ms during a repair. The window watches ports and not cores, but I did not trace those waits. Shedding has not been timed on quiet cores beside editors.

## What is left

One set is encoded by one gateway. At these rates a full one takes about an hour, beside busy editors.

The least that a window admits is one chunk of 1 MiB. On a port slower than about 25 MiB/s, that alone takes a frame.

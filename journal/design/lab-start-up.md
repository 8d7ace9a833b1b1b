# Starting 523 processes on 32 cores

## The problem

The first `up --racks 20 --servers 400 --gateways 120` started every node at once, and never served. In 90 s, 476 of
520 nodes joined, the managers went through six terms, and the load average reached 784. The first log entry took 13 s.
Other work was running on the machine throughout these measurements.

The cause showed at a quarter of the pairs on a quarter of the cores (200 × 60, pinned to 8):

| after about | races for a detour | detours won | TLS handshakes at the managers (780 needed) | bytes sent by the managers |
| --- | --- | --- | --- | --- |
| 6 s, before any node had joined | 2,895 | 0 | 3,491 | 418 MB |
| 15 s | 6,605 | 0 | 3,685 | 1,012 MB |

Handshakes were 56% of a manager's profile and 74% of a gateway's. A manager that gets one 263rd of the CPU answers
late. To its peers that looks like a cut, so they race relays, and each attempt is two more handshakes.

## What was done

Two changes, made together and not measured apart:

- Nodes start in turn: the managers first, then once they have a leader a server every 5 ms, then the gateways at a
  pace of 80 server handshakes a second for each core. A small lab's nodes all start within 50 ms of its election.
- In a lab of more than 64 nodes, servers and gateways run at niceness 15. Real managers have cores of their own.

| lab | cores | serving after | races | idle cores | memory (PSS) |
| --- | --- | --- | --- | --- | --- |
| 200 × 60, at once | 8 | not in 40 s | 6,605 | | |
| 200 × 60, in turn | 16 | 12 s | 0 | 1.1 | 2.9 GiB |
| 400 × 120, at once | 32 | not in 90 s | | | |
| 400 × 120, in turn | 32 | 26 s | 10 | 1.7 | 8.0 GiB |

## What this does not fix

It keeps the lab out of the feedback loop at start-up; it does not remove the loop, which is the link layer's. On the
same day, creating 100,000 units right after `up` drove a fleet into the same state. The pace of 80 was the first value
tried, and nothing faster was, since 26 s is well inside the 60 s wanted.

## The large lab, measured

One run of `causeway bench fleet` at `4652ec0` on the 32-core EPYC, with 400 servers, 120 gateways and 3 managers.

| part | figure | measured | target |
| --- | --- | --- | --- |
| `idle` | 523 processes serve after | 25 s | 60 s |
| | CPU at rest | 2.7 cores | 4 |
| | resident memory | 12.2 GiB, or 6.6 with shared pages counted once | 24 |
| `clients` | 9,000 volumes are created in | 16 s | |
| | 9,000 clients connect in | 0.91 s | 30 s |
| | p99 at 4,500 IOPS, with no verdict or error | 3.6 ms | |
| `thin` | 2.4 PB as 1,200 units of 2 TB | created in 2.6 s; then 3.0 cores and 12.9 GiB | |
| | 2.4 PB as 100,000 units | created in 10 s; then 3.4 cores and 16.2 GiB | 4 and 24 |
| | `placement`, at that size | 0.56 s, or 0.64 as JSON | |
| | each of 21 other commands | at most 0.10 s | |
| | a killed server with 500 copies is healthy, and its units whole, after | 0.16 s and 1.1 s | seconds |
| `restart` | a killed server with 4 GiB is healthy after | 0.07 s, having read 27 MiB | seconds |

Since `e8f3103` a node at rest gives back the memory of a burst, such as creating those units. With 40 servers and 12 gateways, 100,000 units
then take 2.4 to 2.6 GiB in five runs, against 3.16 in one before. The large lab has not been measured again.

A server needs 16 MiB of RAM for each TiB stored, and opens the index of 12 TiB in 1 s
([disk format](store-cost-of-a-write.md#the-store-alone)); no real server was filled that far. A classification at 4,000 × 1,200 takes
at most 66 ms ([verdicts](classifier.md#cost)).

A run of `clients` at f355ee5, on a machine that other work had overloaded, had a p99 of 839 ms and gave 7 verdicts against healthy nodes.

The lab takes 1.4 GB of disk, and cutting 24,000 pairs takes 0.15 s. Nodes get `GOMAXPROCS` of twice the cores divided by the nodes, at least 2 (8 for a manager)
and at most the cores, unless it is set for `up`. With more than 64 nodes, servers and gateways run at niceness 15.

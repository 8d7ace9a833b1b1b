# Fewer rounds, and what is left of a small request

## The problem

In the skewed 70/30 mix of 4 KiB a core did 1.5 to 1.6 times as much as in ca46262b, where the aim is 2.2. The managers were 12 to 20% of it. [The breakdown](where-a-requests-time-goes.md) showed a round for every 8 requests, so for every 2.4 writes, though writes were meant to wait for company.

## Each lead alone

One lab changed switches every 240 ms under that mix, at depth 32 on each of three gateways, with every answer checked. It had 32 quiet EPYC cores, and the host stole at most 0.3 s in a run.
Gains are work for each core: the medians of three runs of ten turns, and the worst turn of all.

| switch | gain | µs: gateways, servers, managers | rounds; sends; wake-ups, for each request | thousands a second |
| --- | --- | --- | --- | --- |
| None | | 55, 77, 25 | 0.121; 2.59; 1.25 | 45.5 |
| Company is a third of all that may need a round | 1.08, 1.07, 1.08 (0.95) | 52, 76, 18 | 0.078; 2.33; 1.08 | 46.7 |
| **Half. Built.** | 1.10, 1.12, 1.12 (1.01) | 49, 78, 13 | 0.052; 2.18; 1.01 | 46.2 |
| Two thirds | 1.16, 1.12, 1.11 (0.95) | 49, 82, 11 | 0.039; 2.10; 0.97 | 43.9 |
| No round for a read of an open write, as a bound | 1.13, 1.15, 1.13 (1.05) | 48, 74, 16 | 0.066; 2.14; 1.00 | 48.9 |
| That, and half | 1.17, 1.18, 1.17 (1.09) | 47, 76, 10 | 0.041; 2.02; 0.94 | 47.9 |
| And only two managers are called | 1.20, 1.21, 1.21 (1.07) | 46, 76, 8 | 0.041; 1.95; 0.90 | 47.3 |
| Or managers have one processor | 1.21, 1.20, 1.19 (1.08) | 48, 76, 8 | 0.041; 2.00; 0.86 | 47.8 |
| Or nodes rest after 3 messages, busy or not | 1.10, 1.08, 1.08 (1.03) | 51, 84, 11 | 0.041; 2.00; 1.00 | 44.2 |
| No confirmation of reads, as a bound | 1.08, 1.10, 1.08 (1.00) | 49, 69, 27 | 0.123; 2.14; 1.16 | 50.9 |
| No round at all, as a bound | 1.38, 1.37, 1.36 (1.25) | 40, 73, 2 | 0; 1.66; 0.72 | 52.1 |
| Neither | 1.56, 1.57, 1.53 (1.40) | 35, 64, 2 | 0; 1.28; 0.67 | 56.9 |

Sends are between nodes. **So the rounds cost 27% of the mix, and not 15:** they also cost the gateway, and break its batches up.

## What was built

- **Company.** A read that needed a round had counted only other such reads, and found none, so it began the round at once. Writes had left out those that already waited.
  An earlier trial of the second half gained nothing, because its load had no reads.
- **An owner's read waits at the gateway for its own open write,** as it would have at the primary, and is then informed (`gateway/overlap.go`). After 10 ms it goes on as before, since a unit may serve reads while its writes stand still.
  Such reads are common only where a client has no cache. On a lab whose writes take over 10 ms, they are now up to that much slower.

| not built | why |
| --- | --- |
| Such a read tells but does not ask, as an informed write does | Its tell would have to stand for an ask even where the receipt is already told. That needs a new argument and a model with a viewer. Waiting needs neither. |
| Answering it from the write's data | Wrong if the write was ordered before the read began, and another owner has written since. |
| Two managers; one processor for each | 3% each. The first loses a hedge against a hiccup, and the second puts rounds behind a manager's long steps. |

## A busy unit never got its rounds back

When a gateway finds the managers late, it leaves a write's rounds to the primary. The primary's receipts then come between the gateway's next ask and its tell, so the managers refuse that.
A refusal left the unit to its primary for 5 s, which was meant for two gateways on one shared unit. A unit that always had a write under way was refused again at the end of each such time, for good.

At full size and half load, gateways were late 6 times a second in all, and servers made 14,300 rounds a second against the gateways' 6,000. That filled the managers' tunnels. We put it down to those 5 s, since no metric counts refusals.
An owner's time now begins at 20 ms, and doubles. Its pieces also ask again until the primary has told its last (`gateway/contention.go`).
At 45,000 IOPS on 27 machines, servers then made 6 rounds a second. That run also had [a longer patience](rounds-among-jitter.md), and quieter hosts.
In the simulation, a unit with 1,000 writes a second still made 86 servers' rounds in 200 ms, a second after a pause of 30 ms, and now makes none. The shorter time alone changed nothing there.
With it for shared volumes too, 164 of 1,000 writes were repeated, where the test allows 100.

## Beside the releases

Four builds took turns three times on the same quiet machine, each with its own `bench io --size 256MiB --duration 3s`. The host stole 2 s in ca46262b's first turn, and under 0.7 in the others.
"Before" is 5b28060f, and "now" 88ac1bef.

| thousands a second for each core | ca46262b | before | now | c42e6f0d | now, over ca46262b; aim |
| --- | --- | --- | --- | --- | --- |
| Cached 4 KiB reads | 7.4, 7.8, 7.5 | 27.3, 27.1, 24.3 | 26.8, 25.3, 24.9 | 26.1, 29.4, 27.0 | **3.35**; 3.5 |
| The skewed mix | 4.4, 4.6, 4.4 | 6.8, 6.5, 6.3 | 7.1, 7.3, 6.9 | 9.3, 10.2, 9.8 | **1.60**; 2.2 |
| 4 KiB writes | 2.5, 2.8, 2.7 | 4.9, 4.6, 4.3 | 4.8, 4.8, 4.4 | 5.5, 5.9, 5.3 | 1.78; 1.5 |
| The mix in all | 42.8, 44.3, 43.3 | 51.4, 48.8, 47.9 | 48.7, 50.0, 47.1 | 58.2, 62.0, 59.8 | |
| Writes in all | 19.4, 21.1, 19.9 | 24.5, 22.7, 21.3 | **21.7, 21.9, 19.7** | 26.2, 27.8, 24.4 | |

**The mix gained 5 to 12% here, where the switches had promised 17.** The bound had let a read go at once, and the real one waits. Pure reads are 0.94 of c42e6f0d, and their runs differ by more than the last two builds do.
Pure writes lost up to 11% in all, since their company had grown to 16. So those that already wait now count only up to 8. That last step was not timed on a quiet machine.

One unit then had 2,250 requests a second, all reads or all writes, among 100 servers and 24 gateways as real processes.

| | ca46262b | now | c42e6f0d | aim |
| --- | --- | --- | --- | --- |
| Median read, ms | 2.86, 2.95, 2.95 | 0.92, 0.90, 0.99 | 0.93, 0.81, 0.87 | Within 0.1 of c42e6f0d: met |
| Median write | 4.72, 4.94, 4.79 | **2.20, 2.23, 2.30** | 1.35, 1.29, 1.44 | Within 0.7: it is 0.88 |
| 99th percentile of writes | 8.0, 8.7, 8.4 | 4.6, 4.6, 4.5 | 3.0, 2.9, 3.6 | |
| All 127 processes' anonymous memory, MiB | 1,384, 1,360, 1,348 | 1,377, 1,375, 1,374 | 1,331, 1,346, 1,338 | Within a tenth: met |

A write waits for the rest of the round in flight, and then for its own. A read is two round trips, so one takes 0.45 ms there, and one and a half take 0.7. That is the floor while one round is in flight at a time.
With 30% writes, fewer would find a round in flight. That load was not timed here.

## What stands in the way

**By the switches, no round and no confirmation would gain 1.33 more. That is about the aim of 2.2, and with both kept about 1.06 is left.** Neither may go: see [the rounds](gateways-make-the-rounds.md) and [the confirmation](confirming-reads.md).

- **Messages.** A read is four between nodes and a write four, and a round six. Vitastor's read is two, and it has no rounds. That is 4.25 for each request of the mix against 2.6.
- **No hot spot.** The kernel is half of a gateway and of a server. No function of ours takes over 1% but the cipher, and copying takes 2 to 2.5%.
- **Writing small blocks once** would save putting them in place and writing them back, which are 5.5% of a server, so 3% of the mix. An indexed journal would spend some of that on its index and its cleaning. It was not built.
- **A shorter path for informed reads** could skip at most the 10% of a gateway and the 4% of a server that decide where a request goes, so under 6%. [Its prototype](large-requests-and-their-floor.md#a-shorter-path-for-small-reads) had dropped more, and all that keeps stalls short. It was not tried again.

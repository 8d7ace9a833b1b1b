# Detours: time out, then switch

**The problem.** When a cut starts, TCP waits 200 ms and then doubles. The goal is a 100 ms stall, for
grey cuts too, without paying for it on every healthy request.

This page is about the first detours, which copied bytes between new connections. [Detours over standing links](standing-links.md) replaced them.
The choice of a time-out over hedging, and the hold-down, still stand.

## What a detour was

A relay copies raw bytes between two sockets, and the ends run their own TLS through it. So a detour is
only another way to dial: nothing above the link knows about it, and a relay can neither read nor forge.
It costs two handshakes when it is set up. In `BenchmarkRead`, with all ends in one process:

| reply | direct, CPU µs a call | relayed |
| --- | --- | --- |
| 4 KiB, 32 at a time | 4.7 | 5.4 |
| 1 MiB, 8 at a time | 1,081 | 1,576 |

## Hedging against time-out-then-switch

Hedging (commit 31d22ae, removed by 32a1319) sent every call directly and through a standing relay, and
took the first answer. Stalls are from the simulated network; CPU is from loopback with TLS, 16 calls at
a time, three runs.

| | time-out, then switch | hedging |
| --- | --- | --- |
| stall, one link cut | 33 to 38 ms | 0.8 ms |
| stall, the cut takes the relay too | not measured apart | 42 ms |
| CPU, 4 KiB read | 5.4 to 5.6 µs | 27 to 30 µs |
| CPU, 1 MiB read | 1,040 to 1,070 µs | 2,420 to 2,460 µs |

Hedging doubles the bytes and the server's work all day, to save 35 ms of a 100 ms allowance at a rare
event, and only if the relay was well chosen before anybody knew the cut's shape. Its answers can also
come out of order. We switch on a time-out: a ping after 10 ms without a byte, a race 20 ms later.

## Real packet drops

`causeway bench cuts --trials 3 --labs 4 --iops 1000 --size 32MiB --scratch /dev/shm` at 22f78ad, on a
32-core machine whose load average was 90 to 245. Worst request, in ms; no errors, 99% of throughput kept.

| link | server | one way | 1% loss | 10% | 50% | large packets | resets | 0.2 s flap | server to server |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 55 | 69 | 63 | 45 | 63 | 51 | 58 | 39 | 54 | 59 |

## Smaller choices

- **Relays start before a new direct connection does.** Under light loss a new direct connection would
  win most races, having fewer handshakes, and then stall again.
- **Going back.** New calls wait up to 25 ms for the old ones, and the rest are sent again. Running both
  connections at once would save that wait, but answers could then overtake each other.
- **The hold-down** is 1, 4 and then 16 s of calm. It first went on to 30 s, and labs took 31 s to settle
  after loss or flapping had ended, to save a stall of 50 ms.
- **One route among hundreds.** Trying 520 relays costs 520 handshakes, from every node that misses a
  dead server. So a race tries 16, and asks the rest with one frame on connections that it already has.
  Only those that reach the target answer. With one route among 400, the simulated stall is 53 ms.
- **Light loss.** Time-outs alone gave no verdict within 5 s for a server losing 5% of its packets to every
  gateway, because TCP repairs most losses in microseconds. Counting TCP's own retransmissions between
  probes gave the `server` verdict within 7 s. At 1% there is a detour but no verdict in that time.

## What went wrong

- One healed cut could count as two, and mark the link impaired for 6 s: enough to fence a healthy gateway
  after a heal. A connection still in TCP's back-off times out again just after another has recovered.
  A second outage now counts only on a connection that has passed a probe since the first. Restarts
  counted too, until handshakes carried a nonce for the process.
- For a while every cut link kept asking its neighbours about the far end (9b9bfbc), to tell a dead node
  from a cut one. The leader's witnesses do that once for the whole cluster, so it went.

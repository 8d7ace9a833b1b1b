# Detours over standing links

**The problem.** With [relays that copied bytes](detours.md), a cut stalled requests for 50 to 340 ms in small labs, and for seconds in large ones.
The goal is one frame of film, 42 ms, at any size.

The nodes' logs at 80 servers and 24 gateways showed two causes. A single cut was mostly timers: 10 ms to the ping, 20 more to the search, and up to two ticks.
A wide cut was mostly handshakes. Each attempt at a relay cost two, and they slowed each other: the median search grew from under 10 ms to 90, and one run made
12,000 handshakes for 1,150 detours. At 200 × 60, 12,426 searches gave 331 detours. The rest were set off by the load of the others.

So a detour had to cost no handshake. It is now a [sealed stream](sealing.md) in frames that pass over connections which already stand.

## The experiments

A prototype was measured before any of this was written. The figures are the longest request in ms, from when it was due, one for each trial.
The labs ran on 12 shared cores in a tmpfs, with real packet drops, and 3,600 to 4,800 requests a second of 4 KiB. Every answer was checked.

| fault | b0dc396, 80 × 24 | prototype | b0dc396, 400 × 120 | prototype |
| --- | --- | --- | --- | --- |
| none | 17, 13, 16, 13 | 17, 22, 11, 16 | 13 | 12, 8 |
| a gateway from 8 servers | 107, 52, 137, 48 | 27, 24, 24, 25 | 38 | 14 |
| a server from all gateways | 134, 317, 50, 443 | 27, 26, 31, 22 | 47 | 31 |
| a gateway from all servers | 109, 146, 75, 70 | 17, 17, 17, 17 | 1,383 | 42, 65 |
| a quarter from a quarter | 1,331, 428, 405, 580 | 45, 23, 21, 21 | 27,818 | 79, 41 |
| large packets, on a block | 265, 254, 81, 143 | 35, 56, 30, 51 | | |
| a storm of flapping links | 1,809, 1,834, 1,748, 1,852 | 157, 129, 55, 46 | 28,152 | 4,176, 254 |
| handshakes in the run | about 10,000 | about 450 | 18,000 | 6,600, 719 |

Three more runs of the prototype at 400 × 120 collapsed before any cut. A later trace showed why: 35,712 of 53,835 handshakes were between servers that had
no call for each other. A search for a late server made its relays dial it, the handshakes made more servers late, and those were sought in turn.
With that stopped, storms at that size took 62 to 101 ms on 32 cores, and 59 to 504 with the leader killed or paused.

| also tried | result |
| --- | --- |
| Fixed timers, 5 ms to the ping and 5 more to the probe | Single cuts took 17 to 26 ms, but storms 972 and 3,664 at 80 × 24: 9,000 searches sent 13 GB in 7 s. |
| The finished prototype with fixed timers and no budget | A storm took 43 ms at 80 × 24, which had room, and 1,021 and 7,758 at 200 × 60. With timers that follow the round trip: 169, 435 and 126. |
| A ping after a fixed 4 ms | Peak throughput fell by 19%. It came back when the wait followed the round trip. |
| One relay, on the target's side, as a unit's other copy would be | A cut server took 24 ms, but a cut gateway 315 and a block 309. |
| TLS through each stream, in place of derived keys | Single cuts took 22 to 36 ms, and a storm 403. It stays for two processes that have never met. |
| A wait that came from each link's own slow pongs | After a heavy fill, the silence before a search was 105 ms at the 90th percentile and 833 at worst, with a third of the cores idle. The wait now comes from the whole node's last 200 ms. |
| Standby TLS sessions; one byte stream that resumes on either route; forwarding requests unsealed | Not built. The first still spends a handshake on each change. The second keeps every byte that it sends, in health too. The third lets a server forge a gateway. |

## Why the prototype lost routes

It kept the older search for long paths, which asked neighbours to dial the target, and then limited that search in five ways to stop the collapse. Two of the limits broke P4.

- **A neighbour with no link to the target dialled it only by chance**, 16 times in the fleet's size, and only 16 neighbours were asked at first. With one route among 400 nodes,
  the right one was asked and then dialled about once in 25 rounds, and rounds were up to 8 s apart.
- **Only calls searched for a node that the log had down.** So such a node was never found as a relay, and the leader's own probe never found it, which is what marks it up.
  `TestOnePatternAfterAnother` failed for 5 of 100 seeds, and each of the five passed with that one rule off.

The lesson is that a limit may slow a search, and must never leave a node or a link out of it.

An earlier build had failed `TestSteadyPatterns` and `TestOnePatternAfterAnother` once each in 40, with a gateway that did not reach the leader. In 880 more runs with those limits off, one seed
failed like that, in 3 runs of 6. **The gateway's link to a manager was cut one way, and the manager went on passing other nodes' probes along it.** Any bytes on a connection
had always counted as proof that both directions work, because the other end sent little but answers. So the link went from cut to up twice a second, and each time the
search for that manager ended as answered. Bytes that a connection carries for others now prove nothing about it.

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

## The design

`transport/route` chooses paths, with no locks, clocks or I/O, so its transcripts show every probe of a search at 12 nodes and at 523.

**Guesses first.** Every gateway has a link to every server. Each node also keeps links to eight buddies of its own role, chosen by a hash that every node can compute.
So a relay for a gateway and a server is any buddy of either. Waves of 2, 4 and 8 probes take the two sides in turn, since nothing says yet at which end the fault is.
With half of a fleet's links cut in one block, a buddy works 29% of the time, so all 14 fail for under 1% of the links. Paths of two relays follow.

**Then a survey.** The older search for long paths had four parts: a question to the neighbours, their offers, scouts for nodes that might serve as relays, and a rule that reached a
relay by whatever detour led to it. Each had its own budget, and a search for each target. One breadth-first search replaces them, and a node's searches all share it.
It asks a node for its working links, by way of the node that named it. Relays keep nothing.

| option | why not |
| --- | --- |
| Flood a route request, as ad hoc networks do | One search would cross all 50,000 links, and hundreds of nodes search for each dead server. |
| Gossip an interest in the target | It crosses a lone link between two large parts only by chance. |
| Let a node that has lost most links dial everybody | It costs nothing for a dead node, but misses a lone link between two large parts. The survey does it anyway, since it starts at its own node. |

These were weighed, and not built.

**The price is a lone route in a large fleet.** b0dc396 found one among 400 servers in 53 ms of simulated time, by asking all 400 to dial the target at once. A dead server looks the same, and
is far more common. The survey now starts after 40 ms and 2 ms for each node, and takes 3 s to ask everybody. In the core's model of 523 nodes, a lone link that stands is found in about 3 s, one
that was never dialled in about 5 s, and a chain of four such links in 14 s. In a cluster of eight, a path through every node takes 68 ms.

**No rule switches at a size.** The prototype had seven that began at 16 or 64 nodes, where the simulation seldom goes. Each is now a share of something that the whole fleet may spend:
probes in a late wave, probes a second, queries a second for reports and watches, and the waits before a manager relays and before a survey starts.

## What went wrong on the way

- **Probes that a cut had held came back together when it healed**, and their round trips raised the node's patience to 250 ms just as the next cut began. A search now gives one sample.
- **A detour had to win by twice its echo's trip**, so that a slow peer could answer first. An echo that had waited 154 ms for a heal then cost 154 more. The wait is now bounded by the node's patience.
- **"No clean route" was three failed detours of different classes, each within a second of the last.** Counting six of any kind instead, routes that changed every 300 ms set it off, and it added 120 ms to each stall.
  Loss ends a detour in tens of milliseconds, so the six must now come within one second.
- **A link that has just healed is still in TCP's back-off**, and byte relays had never minded, because they dialled afresh. With a lone route that moved every 300 ms, stalls were 400 to 800 ms.
  The three changes above, and a fresh dial when a survey asks about a young outage, brought that to 160 to 220.
- **The first survey set a whole fleet dialling.** A node that had reached nobody listed everybody as missing, and went on doing so after it had found a way out. A node now leaves the list as soon as an answer names it.
- **Keeping the direct connection keeps its cancelled writes**, and the kernel delivers them at the heal. Fences make that safe, but it is needless. Cancelling a call with data now aborts a connection that gets no acknowledgements.
- **An only copy's first receipt had been reaching its keeper by luck.** The old searches for the dead partner happened to dial every gateway. A server now dials a keeper as it appoints it.

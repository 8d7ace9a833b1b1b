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

**The price was a lone route in a large fleet.** b0dc396 found one among 400 servers in 53 ms of simulated time, by asking all 400 to dial the target at once. A dead server looks the same, and
is far more common. A [canvass](lone-links.md#the-canvass) has since won most of that back. The survey starts after 40 ms and 4 ms for each node, and takes 3 s to ask everybody. In the core's model of 523 nodes, a lone link
is found in 4 to 5 s, and a chain of four that were never dialled in 15 s. In a cluster of seven, a path through every node takes 83 ms.

**No rule switches at a size.** The prototype had seven that began at 16 or 64 nodes, where the simulation seldom goes. Each is now a share of something that the whole fleet may spend:
probes in a late wave, probes a second, queries a second for reports and watches, and the waits before a manager relays and before a survey starts.

## What went wrong on the way

- **Probes that a cut had held came back together when it healed**, and their round trips raised the node's patience to 250 ms just as the next cut began. A search now gives one sample.
- **A detour had to win by twice its echo's trip**, so that a slow peer could answer first. An echo that had waited 154 ms for a heal then cost 154 more. We bounded that wait, and a starved fleet
  took 4,300 detours round peers that were only late. Now only a quick first echo wins by itself. Any other is confirmed by a second probe, which is quick after a heal and slow from a starved peer.
- **The rule for "no clean route" fired on routes that changed every 300 ms**, and added 120 ms to each stall. Its extra patience now applies only to a connection that has TCP's short time-out.
- **A link that has just healed is still in TCP's back-off**, and byte relays had never minded, because they dialled afresh. With a lone route that moved every 300 ms, stalls were 400 to 800 ms.
  The three changes above, and a fresh dial when a survey asks about a young outage, brought that to 170 to 230. Most of that is the simulated back-off, of up to 200 ms.
- **The first survey set a whole fleet dialling.** A node that had reached nobody listed everybody as missing, and went on doing so after it had found a way out. A node now leaves the list as soon as an answer names it.
- **Keeping the direct connection keeps its cancelled writes**, and the kernel delivers them at the heal. Fences make that safe, but it is needless. Cancelling a call with data now aborts a connection that gets no acknowledgements.
- **An only copy's first receipt had been reaching its keeper by luck.** The old searches for the dead partner happened to dial every gateway. A server now dials a keeper as it appoints it.
- **Idle detours stayed open for minutes**, because calls were held off the direct link for longer than it was probed. The two now end together, and a detour with no work for 10 s closes. Its path is tried first next time.
- **A search for a better route kept its long gaps when the link was then cut**, which cost 120 ms. It now starts afresh.

### Full ports

With every server throttled to 1 MiB/s, b0dc396 served an overload with no error, and the new detours gave hundreds of `EIO`. Every path to a server crosses its port. Each gap between two answers began
a search, whose 9 KiB probes took 9 ms of the port each, and a detour that won sent megabytes again. The prototype had capped a queue's allowance at 45 ms, and had never been tried on a narrow link.

| 9 MiB to one such server, in simulation | one sender | three |
| --- | --- | --- |
| b0dc396 | 9.3 s | 7.8 s |
| the first new detours | over 30 s | over 30 s |
| a queue counts in full, and a slow echo raises the bar | 17 s | 23 s and more |
| and a link that has resumed waits twice that long, and a queued one probes slowly (kept) | 10.2 s | 12.6 s |

The rest is probably the first searches, before any queue has been seen, and the probes of buddies. We did not separate them. The price is that a cut just after real congestion is found late, as it was before.

### Surveys for the dead

At 400 × 120, the isolation of a rack kept the machine saturated, and a third of the nodes' CPU went on surveys for its 20 servers and the dials that they asked for. A failover cancels its calls,
but a search outlives them by 2 s, so hundreds of nodes each surveyed at full pace. Now a survey starts after 2.1 s at that size, and runs at full pace only while somebody waits for a peer that is not
down, or a manager does. Otherwise all nodes share 1,500 queries a second. A query names at most two nodes that are down.

That left one slow case, which broke P4, and which is [now closed](lone-links.md#nodes-that-are-down): with no leader in reach, a lone route to a node that is down took minutes to find.

### The cost in health

In a fleet most calls have their link to themselves, so each that takes over a tick could cost a ping. These are the frames beyond the replies, for 2,000 calls in simulation.

| round trip | disk | pings after the node's patience | and rationed (kept) |
| --- | --- | --- | --- |
| 0.2 to 0.4 ms | up to 1 ms | about 20 | 16 to 22 |
| 2 to 5 ms | up to 1 ms | about 35 | 26 to 65 |
| 0.2 to 0.4 ms | up to 8 ms | about 730 | 182 to 190 |

A ping is about two frames. Jitter needs no ration, since the pongs raise the node's patience. A slow disk does not, because its pongs are quick. So a node may have one needless ping for 32 calls, and
beyond that its pings wait a tick longer. On such disks a cut is found 5 ms later.

## Misses

[What a search costs on a real network](cost-of-a-search.md) has later work on these.

**Loss on every route is no better, and perhaps worse.** One server lost 30% of its packets to everybody for 5 s, under the editing mix at 600 requests a second, on five busy cores. These are the longest stalls, in seconds.

| | runs |
| --- | --- |
| b0dc396 | 0.9 to 3.0 in 19 runs, median 1.5 |
| the first new detours | 1.9, 2.1 |
| back to a direct connection after two failed detours and no echo | 1.7 to 3.3 in 9 runs, median 2.7 |
| and 300 ms of patience there | 1.2 to 4.0 in 6 runs, median 2.9 |
| and that connection is replaced when it stalls, although its kernel acknowledges (kept) | 0.7, 1.6, 1.7, 1.8, 1.9, 2.2 |

Standing links have TCP's usual time-out, so they all stick within half a second, and no detour helps. The answers then sit in the back-off of the server's end, which only a new connection ends.

**A storm at 400 × 120 on one machine missed its 100 ms.** In a run on 24 cores the searches were not the cause: of 2,182 by gateways, half took 1 ms and nine in ten 9 ms or less, and 83% won with their first two probes.
The worst request, 406 ms, came just after the first heal, when round trips between healthy nodes rose from 2 ms to 180. Part of it was our own rule: a search for a late peer waited half of the silence so far,
and that counted a ping from before the call. With that mended, and fewer handshakes at the heal, a storm took 210 ms, and 84 with the leader paused.

**In that fleet the heal cost more than the cut.** In one run each, on 24 cores of a machine that had other work, a cut of 100 servers from 30 gateways began with round trips
under 40 ms, and all of an isolated rack was marked down within 1 s. The worst requests, 2.5 and 3.8 s, came within 1.3 s of the heals. After the first, round trips between healthy nodes were 300 to 780 ms for 2.5 s, and the run made 5,004 handshakes, since a cut of 9 s outlasts
the time for which a silent connection is kept. With those handshakes limited to 4,000 a second for the whole fleet, the same two rows took 68 ms and 1.2 s, again in one run each.

**`link.Peer` is still large.** The choice of paths, the search, the steering and the record of work are now types of their own, but the direct link's judging and dialling are still methods of the peer, which has about 100, as before.

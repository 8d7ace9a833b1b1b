# Slow is not cut

The races of handshakes on this page are gone. [Detours over standing links](standing-links.md) and [a fault must not start other work](calm-faults.md) have what replaced them.

**The problem.** A 30 ms time-out also fires on a busy peer or a full queue, and the answer to it, a race
of TLS handshakes, adds to both. The first guess was that a fair race is defence enough: a slow peer
answers its old connection in half a round trip and a new one in three, so no false detour wins. That was
true under CPU starvation, where the losing races did the harm, and false behind a full queue.

## Starved CPUs

200 servers and 60 gateways started at once on 8 cores. After 15 s they had run 6,500 races and won none,
and 55 to 75% of the profile was handshakes. A flat 100 attempts a second per node is no limit when
there are 260 nodes. What replaced it:

- A node has 64 handshakes to spend on guesses. A race that wins gets its cost back; the rest return at
  a rate shared by the whole cluster. Long shots may not take the last 40, so a real cut still finds some.
- If the peer's kernel has acknowledged our ping, the race tries two relays and then backs off.
- A first handshake that is under way is left to finish, and managers get 60 ms more.
- Each peer's clock skips time for which our own timers were late, and budgets shrink with that lateness.

The last step was measured on 120 servers and 36 gateways pinned to 4 shared cores: create 50,000 units,
flap half the pairs for 10 s, heal, and look 12 s later. One run each.

| | budgets fixed (22f78ad) | shrinking (a6ec2ec) |
| --- | --- | --- |
| handshakes by servers, in all | 48,850 | 14,227 |
| of those, after the heal | 20,039 | 333 |
| cells still bad, of 4,320 | 575 | 3 |

**Still missed:** in the second run seven servers were marked down, and reached again soon after. A
process that gets no CPU for 200 ms cannot be told from a paused one in 200 ms. A 6 × 3 lab at full load
on two cores beside 16 busy loops gave no verdict, and sent 0.16% of its bytes again at most.

## Full queues

Six servers throttled to 10 MiB/s, with 3 gateways each keeping 8 MiB and 64 small requests in flight for
12 s. No packet was dropped, but round trips rose to 40 to 180 ms.

| | races | detours | sent again | result |
| --- | --- | --- | --- | --- |
| fixed time-outs (0504683) | 2,033 | 61 | 63 MB | a gateway fenced, EIO |
| time-outs stretch with slow pings (133a443) | 522 | 0 | 0 | one false `down` |
| the stretch lingers, and is left out of silence (26b9fd9) | 146 | 0 | 0 | no verdict |
| no stretch that loss explains (22f78ad) | 490 | 0 | 0 | no verdict |

The third row looked best and was wrong. Pings delayed by loss or flapping stretched the time-outs too:
5% loss stalled a client for 223 ms, and a simulated 0.2 s flap for 493 ms. Now a trip earns no slack if
TCP lost a segment during it or if the detour in use is faster, and one quick trip ends all slack. We pay
for the short stall with some wasted races under congestion.

A cut that starts while a link is congested is noticed about four round trips later than otherwise.

## Queues longer than a witness waits

An independent check throttled one server to 2 and 4 MiB/s. Each connection then got its bytes in bursts further apart than the
quarter of a second in which a survivor asks and witnesses probe, and the server was marked `down` in 4 labs of 4. A fresh probe
cannot tell such a server from a dead one. What a link has lately been like can: if its bytes have been coming 60 ms or more apart, a
silence of five such gaps, up to 0.9 s, is excused.

| simulated server that stops for 120, 120, 450, 120 and 450 ms | runs of 60 with a `down` |
| --- | --- |
| no excuse | 29 |
| witnesses excuse it | 5 |
| the survivor does too | 1 |

On real processes, with the witnesses' half alone, the same check then gave no `down` in 12 labs. One of them still gave a `link`
verdict at 2 MiB/s, which moves nothing. That simulation was left out of the tests, since it did not pass every time. [It is back](../bugs/operators/weakened-tests.md).

## Late is not lost

The `link` verdicts at 2 MiB/s were real and common: 2 labs of 4, and 3 of 4 at 512 KiB/s, one of them a fenced gateway. We logged
every change of a cell. One write of a few MiB took the queue from nothing to over 300 ms, and three rules then failed together:

- A link was cut after 300 ms "if there is proof that packets are lost". The proof was a TCP time-out or an unanswered dial. A queue causes both.
- A slow ping earned no slack if TCP had lost a segment meanwhile. TCP had only sent one again for nothing, and the report of that came after the pong.
  So nearly every line of the log said `slack=0s`: the longer the queue, the less was learnt from it.
- One brisk ping ended all slack, and the queue emptied between large requests.

Two such cuts, two seconds apart, are a flapping link. Each also switched the probes to 64 KiB, into the same queue.

| option | why not, or what came of it |
| --- | --- |
| Longer time-outs | Any figure fails at some lower rate, and delays real verdicts. |
| Limit the bytes in flight | The first burst is sent before anything is known, and one lab packet of 64 KiB takes 125 ms at 512 KiB/s. Not built. |
| The congested node tells the leader | Its report waits in the same queue, and it needs a new field. Not built. |
| Remember the kernel's round trips, and then accept only being overtaken as proof | Chosen. With it alone, no `link`, `server` or `gateway` verdict in 12 labs, from 2 MiB/s down to 256 KiB/s. |

The memory is separate from the slack on purpose. It changes what is reported, not when a race starts, so a real cut after congestion
is still gone round in 30 ms. It uses the kernel's round trips because a paused process does not lengthen them. We first set the
threshold at 50 ms, and raised it to 70 on working out that a run of delayed acknowledgements alone could reach about 50.

The first version learnt only from pongs, for each lane apart. The logs showed resyncs' connections starting from nothing, and the congested server calling its
link to a manager cut four times before a pong came. Now lanes share the memory, the kernel is also asked while a pong is overdue, and a node
suspects its own port first.

With the lab's queue shortened to 256 KiB, so that it dropped about 200 packets in 25 s, 4 labs gave no verdict, against 1 in 4 before.

**The first second.** Over the versions of this change, a throttled server was marked `down` in none of 27 labs at 2 MiB/s, 1 of 18 at 1 MiB/s, 5 of 21 at 512 KiB/s
and 1 of 9 at 256 KiB/s. All that we looked at came in the throttle's first
second, before any late packet had arrived. Then the only node that knows is the one whose bytes fill the queue. A third gateway among the witnesses
makes it likelier to be asked in a small cluster, but did not end these.

We had concluded that nothing can tell such a server from a dead one. The witnesses' TCP counters showed otherwise: in most false `down`s a packet had come from the
server within the last 20 ms, about 210 ms after its last data. These labs throttled three servers to 512 KiB/s and sent 4,000 reads and 4,000 writes at once.

| a witness also acquits if | labs with a false `down` |
| --- | --- |
| Nothing more | 15 of 32 |
| Data came in the last 150 ms, or bare acknowledgements came while several segments stayed unacknowledged | 13 of 32 |
| The same, judged by whether the probe itself was acknowledged | 9 of 32, and 4 of 48 at 1 MiB/s |
| **Data came in the last 150 ms, or any packet since the last data while the probe is unacknowledged, for up to 0.6 s** | 0 of 32, and 0 of 64 at 1 MiB/s |

The middle rows took those packets for late acknowledgements. They were the server's own retransmissions: our acknowledgements were in its queue. That is exactly what a deaf server
sends, so a deaf one now stalls its clients for longer: 0.89 s in one run. We chose the promise over that goal.

**Congestion is no excuse for silence.** To end the needless degraded writes on throttled servers, a copy stopped counting a stall while its link was trickling. A link
stays so for 20 s after a queue, dead or not, so a primary that died then was never replaced before the deadline (2edc664, found by reading). The same mistake in the gateway
held back `EIO` for 32 s. Each such allowance now also needs bytes within the last second. A few needless approvals remain at 1 MiB/s.

## A deaf server is not trickling

A server that hears nothing still sends a few pings, far apart. That looked like trickling, and cost its clients 1.0 to 1.3 s. A gap now counts only
once a pong has followed it, which proves both directions: 0.35 to 0.49 s in 8 labs (6d89d89), before witnesses made the allowance above.

## The rules in full

A packet in a queue looks lost until it arrives: TCP times out, and dials go unanswered. So a node remembers for 20 s
that the kernel measured round trips of 70 ms or more on a link. Neither a slow process nor lost packets count as that. While it remembers:

- Silence and retransmissions are no evidence. The link is cut when a detour works and it does not, or after 3 s plus four times the longest recent delay.
- It does not become impaired.
- Its probes are small, and a search for a detour backs off after two relays.
- A survivor does not call the node unreachable, and a witness acquits it.

The queue may be at the node's own port. So it also calls no other link cut, for up to 3 s, until a later ping to anybody has come straight back.

- A port that jams with no warning looks like a server that has gone deaf. So a server whose packets still arrive is given 0.6 s
  before it is marked `down`, and a deaf one stalls its clients for about 0.9 s. One from which nothing at all arrives for 0.25 s, at any witness, gets no such allowance.
- A server that dies within 20 s of having a queue is given up after `stall-after` (1 s) if it was killed, and after up to 2.6 s if it was paused or cut off, instead of 0.35 s.
- A queue that holds back a copy's answers for seconds gets a degraded-write approval, though no verdict. Servers throttled to 1 MiB/s under overload see that.

# A rack's loss and return in a fleet

**The problem.** At 400 servers and 120 gateways, a rack of 20 that came back stalled clients for 487 to 604 ms, and once had five healthy nodes marked `down`.
It was then held as `ambiguous` for 15 s. A storm in which the leader was killed took 551 ms. We had blamed [handshakes](calm-faults.md), and had been pacing them. Nobody had asked what they were for.

**Method.** A scratch build logged every dial, handshake, search, delta and late timer, and in some runs every frame, with `perf` beside it. The labs were 120 × 36 and 200 × 60 on seven cores,
with 1,400 small requests a second. The fleet's budgets do not shrink with it, so these labs have a third of the room that 400 × 120 has on 24 cores. That makes every waste show.
The first, at 200 × 60, stayed collapsed for 67 s after the heal. Each figure from them is one run.

## What the work was

| found | evidence | rule |
| --- | --- | --- |
| A returning node set the fleet dialling. Its survey missed everybody, and asked the first nodes that it reached to dial all the missing. | 2,200 dials between healthy nodes in 0.5 s, and 700 of the return's 2,300 handshakes | A newly found node is first asked only for its links. |
| It had also been dialling every stranger itself. | 160 of 660 handshakes, once the rest were gone | Strangers wait while a node's own links are healing. |
| Only copies changed keepers every 200 ms while gateways were late, and each change cost a handshake. This fed the collapse. | 10 s of it had 4,800 dials from servers to gateways | The wait doubles with each change. Keepers are dialled ahead of need. |
| TCP retransmits after 3.4, 6.8 and 13.4 s, so after a cut of 5 s every link was dialled again. | 5,600 handshakes at the heal of 100 servers from 30 gateways | See below. |
| A call that met an old silence dialled at once, although it had a detour a millisecond later. | 170 handshakes in a storm at 160 × 48, and then none | The relays get their 25 ms first. |
| Every node decoded each delta three times. | 1,150 deltas applied by 147 nodes in 0.7 s, and then 330 | A follower sends later than the leader, and not at all if the node's report shows that it has the epoch. |
| A verdict on one link, or the start of a server that was down, woke every node at once. | 20 to 90 ms of stall for each; 1,800 deltas in a second when a rack was restarted | That news waits, as a failover's does. |
| Everybody surveyed for a dead manager or server, and had the others dial it. | 1,500 queries a second | No routine survey while a leader answers. |
| Each caller of a dead server canvassed the fleet. | In 0.3 s, 8,000 frames, and 3,000 acknowledgements of probes. Health has 10,000 in all. | Under a leader the canvass waits for the failover. A probe is not acknowledged. |
| Routine probes never yielded. They went by the round trips of the last 200 ms, and a round is 200 ms. | 3,330 in 0.3 s on saturated cores, against 3,740 in health; then 500 to 1,200 | A round is put off by the last round's own pongs. |
| A cut's retransmissions made the carrier lossy when it next had work. | Detours 18 s after the heal | They are forgotten with the outage. |
| One late moment put a link's dial off for 8 s. | A restarted rack was held as `ambiguous` | Strain lowers the budget, and no longer the wait too. |

**The five false verdicts were not reproduced.** The first and third rows are the likely cause: both load healthy nodes with handshakes just as the leader looks for silence.

**The storm's outliers were a false queue.** A pong that waits out a cut lengthens the kernel's round trips as a queue does, and a second ping tells the two apart. After two outages in a row
that ping was not sent. The link then counted as congested, and its next search began at a random time within 2 ms for each node of the fleet. We saw 311 ms of that on idle cores.
The same may explain the 210 ms that we had put down to a TCP time-out.

## Links that outlast a cut

| option | why not, or what came of it |
| --- | --- |
| Resume TLS sessions | It saves the signatures, and keeps the key exchange, the dial and the accept. The profile had as much in dials and accepts as in handshakes. Not built. |
| Open a sealed stream on a new connection, with no handshake | Direct links would lose their forward secrecy. Not built. |
| Send nothing into a connection that is cut | The ping that finds the cut is in it already. |
| `TCP_THIN_LINEAR_TIMEOUTS` | Set on a connection that had timed out, it changed nothing. |
| **`TCP_RTO_MAX_MS` of 1 s, set when the link is judged cut** | TCP then finds the heal within a second. Alone, it ends the connection after 15 s, so `TCP_USER_TIMEOUT` goes with it. |

A dial still tests the link, since one connection can be stuck where a new one works. When it is answered, the old connection gets 1.25 s more. The option needs Linux 6.15.
On an older kernel the links are dialled again as before, and a returning rack can still be held.

## Results

400 × 120 on 24 cores, by the [manual's command](figures-up-to-b302a5a5.md#400-servers-and-120-gateways). Each figure is the longest request of one lab, in ms. The first lab of the last column had a contended host.

| | before | before the canvass waited | 7543b25 |
| --- | --- | --- | --- |
| A rack's loss | less than its return | **1,323, 785** | **363**, 174, 164 |
| Its return | 529, 604, 487 | 76, 138 | 99, 101, 76 |
| Handshakes in that trial | about 2,400 | 612, 486 | 419, 438, 434 |
| Healthy nodes marked down | 5 in one lab | none | none |
| A storm with the leader killed: before the heal | | 272, 140 | 203, 108, 284 |
| ... and from the leader's restart on | 551 | 108, 180 | 551, 46, 55 |
| 100 servers cut from 30 gateways, and its handshakes | 31 to 44; 5,600 | 28, 26; 36, 99 | |

The lab of 200 × 60 that had collapsed, with a stall of 57 s, now stalls for 1,147 ms at the loss and 479 at the return, and serves normally 1.5 s after each.

No returning rack was held as `ambiguous`. Ten volumes took 74 to 138 ms each to create, the command's own start included.
Much of the last column's gain at the loss comes from [unpadded probes](standing-links.md) and a [smaller recall](deaths.md), which came at the same time. At 120 × 36 those took it from 347 ms to 155.

**A third lab of the middle column never finished.** It kept 21 cores busy for 280 s, and we kept no output. That build had the canvass that grew with the crowding, so we suspect that. The six later labs all finished.

## Misses

These are of d0b1905, whose three labs are in the manual. There the rack's loss took 181 to 198 ms, and a storm with the leader killed 63 to 88.

- **A return takes 49 to 129 ms, against 60.** At 120 × 36 its first 0.3 s fill the cores: links deliver what they held, and the returned servers' dials are answered.
- **A storm with the leader paused takes 82 to 145 ms, against 100,** as the leader resumes. We did not trace it.
- **A plain storm takes 52 to 79 ms, where it took 48 to 50,** although it now makes no handshake. The two builds were not interleaved.
  At 160 × 48 the cores fill 0.3 to 0.5 s after each edge of the storm, when every node sweeps its row. The goal of 42 ms probably needs cheaper sweeps.
- **A leader's restart costs 140 to 385 ms at 120 × 36, with a fifth of the cores idle.** The lab runs managers at a far higher priority than the other nodes. With a smaller difference it cost 17 ms, in one run. We left the lab as it was.
- **The last detours end 20 to 38 s after a storm.** A link that has flapped three times must be calm for 16 s, and longer where it is probed seldom. That is the damping of flaps, so it stays.
- **A rack that is killed and started again** stalls clients for 246 ms at 120 × 36, where it was 638. Each new process must shake hands with every gateway. It was not run at full size.
- **An isolated node still dials every other** at each pass of its survey. That is its own CPU until it returns.

## The prices

- In a fleet with a leader, a lone link to a peer is found 1 ms later for each node, so after 0.6 s at 523. By then the peer has mostly been failed over.
- An only copy passes over a second silent gateway after 0.4 s and a third after 0.8, where each took 0.2.
- A node that hears only followers learns of a failover up to 3 ms later for each node, where it was 2.
- Each server keeps two more connections.

# A fault must not start other work

**The problem.** With [detours over standing links](standing-links.md), one cut cost 15 to 30 ms at any size. A storm still cost seconds, and a
crowded fleet could stay collapsed after the storm had ended. The detours were a small part of that. The rest was the nodes finding out what was
wrong: handshakes, sweeps and probes, which made healthy nodes late, which started more of the same.

## What the prototypes showed

These ran with real packet drops on one machine. Most builds had one run, so only large differences count.

| finding | evidence |
| --- | --- |
| Handshakes were the storm. | At 80 × 24 the release made about 10,000 in a run and stalled for 1.8 s. Keeping connections left about 450, and 46 to 157 ms. |
| A late process was dialled because it was late. | A starved server got 109 to 156 handshakes in 3 s. |
| Doubts made strangers meet. | One fill at 400 × 120 made 53,835 handshakes, and 35,712 were between servers that had no call for each other. Each new link widened the next search. |
| Sweeps compete with detours. | With sweeps nearly off, a storm at 200 × 60 went from 317 to 204 ms. With the release's sweeps and redials, 400 × 120 collapsed for minutes. |
| Everybody misses a manager at once. | A paused leader had 531 handshakes waiting for it. Redialling at leisure took a storm with a killed leader from 213 and 307 ms to 59 to 88. |
| A link's own memory of delays goes stale. | After heavy I/O a search began after 105 ms at the 90th percentile, and 833 at worst, with a third of the cores idle. |

Two of their cures were too strong. Sweeps paced by the fleet's size alone would take 5 s over a row of 400, even on idle machines. And a node dialled for
another's sake only by chance, which lost the one route that a hard pattern leaves. Several rules also switched on at 16 or 64 nodes, where the simulation seldom goes.

## The rules

1. **A link keeps its connection.** While no call lacks a route, TCP's retransmissions test it for nothing. The first dial waits until just after the fourth of them (1.75 s), and
   0.2 s longer for each other link in trouble, up to 8 s. A dial from the other end cancels that wait.
2. **The kernel is the witness.** Bytes that stay unacknowledged are the proof of a cut, in place of a dial that nobody answers. A peer whose kernel
   acknowledges is only late, and gets no dial for 8 s.
3. **One handshake at a time** for each link. Those that nobody waits for share 50 a second, or 2 a second if the two nodes have never needed each other. A dial that is not answered is not rationed.
4. **Links are dialled before they are needed:** gateways to servers, partners, buddies, and managers to everybody.
5. **A manager is redialled at leisure** when only reports and watches wait: at a random time within 2 ms for each node of the fleet.
6. **Work that no call waits for yields.** A node's strain grows with its round trips and the lateness of its timers, and divides every such budget.
   A sweep starts with a small batch, doubles it while the node is calm, and halves it when not. On idle machines a row of 400 takes 0.2 s instead of 0.13.
7. **A node that the log has down is no news.** Its silence starts no sweep. It is still dialled: a prototype that stopped looking left such nodes down for good.

Rule 2 made the budget for guesses needless, since a handshake is no longer a guess. The mode for wide faults, which began at 32 links in trouble, became rule 1's formula.
The simulated network now tells a link what has been acknowledged, so virtual time runs the same rules as real kernels do.

We first meant to take a retransmission time-out as the proof. But a lone packet is first sent again as a tail probe, which the kernel does not count, so by our reading
the proof would come after 0.4 s instead of 0.3. Two readings of the acknowledged bytes, 0.1 s apart, need no such knowledge.

# Serving wherever the graph allows

**The problem.** P4 promises service under a cut that stays, "wherever a current copy can still be reached". Two patterns
gave `EIO` for good: a leader that only a follower reached, and a gateway that reached only the secondary, through one
other node. Both need two relays, and a detour had one.

## The rule

It was written down before any pattern was run. A gateway can serve a unit if a path of working links, of any length,
leads to all of its current copies, or to one of them and to most of the managers. A writer that does not yet own its volume
needs most of the managers in either case. A link works if it works both ways.

`TestSteadyPatterns` cuts 55% to 90% of the links among 8 to 12 nodes, a fifth of them one way. It fails if an allowed
client is not served from 30 s on, if any other is ever served, or if a unit is left on one copy that could have two.
With one relay, 84 of 120 patterns failed.

## Options

- **A case for each symptom**: followers pass calls to the leader or take over from it, and a gateway's hint makes the copies
  swap. Not built. Each adds one hop for one kind of call, so a longer path still fails, and a swap serves one gateway at another's cost.
- **Longer detours.** A relay is dialled by whatever route the node already has to it. Relays and the wire do not change, and every
  layer above sees the graph's connected parts. Built. It needs no election, swap or degraded write for either pattern.

A [survey](standing-links.md#the-design) now finds these routes. Before that, it took two tries. The figures are from the simulation.

| | guess a relay at each step | ask the nodes in reach |
| --- | --- | --- |
| 40 nodes, 85% to 96% cut: patterns that failed | 14 of 36 | 0 of 36 |
| 80 × 24, a line of four relays | over 30 s | 3.5 s |
| 400 × 120, only the secondary in reach | over 30 s | 3.4 s |
| 400 × 120, the leader behind two followers | over 30 s | 6.8 s |

Guesses are paid for in handshakes, of which a node in the full fleet earns three a second. A question is one frame.

## What else the patterns found

- `attach` was never served if the only gateway that it reached was fenced. It now insists after it has tried all, and that gateway hands on.
- `attach` spent a whole deadline on each gateway that was cut off together with a primary, and a new writer 3 s on each.
- A server that could send but not hear was approved to write alone, and never learnt of it. The leader now pings the asker first.
- A leader that had just lost its quorum logged an approval. It lay uncommitted for 12 s, and took effect under the next cut, which
  had that copy out of reach. The leader now confirms its quorum first. `TestOnePatternAfterAnother` found this in 1 of 1,008.

## Starting under a cut

The patterns above were all laid over running nodes. The outside check restarted a gateway that was cut from the managers, and it never
joined: it knew only their addresses, so it had no relay to try.

- **Store the addresses.** Not built. A gateway has no disk, and a stored list goes stale.
- **Take a node that dials in as a relay.** Not built. That gives one relay, and nothing to a node whose only neighbour is a follower.
- **Borrow a neighbour's whole directory**, over any connection, after 1 s without joining. Built, with two frames. The node then finds routes as a running one does.

Borrowing alone failed where the only neighbour has the same role and the node had been away for 10 s: nobody dialled it. So nodes also
knock at those of their own role that are down, at most eight every 2 s.

Without borrowing, 21 of 40 patterns of `TestRestartsUnderSteadyPatterns` failed. With it none of 500 did, and the slowest join took 12.5 s.
On a lab a join took 1.1 to 2.4 s, and in a simulated 120 × 24 fleet 1.1 to 2.3 s.

The test at first restarted managers under any pattern, and 3 of 40 failed. In each, too few managers were left running to lead and another was out of reach,
so the restarted ones rightly would not vote. It now restarts managers only where paths join them all.

## Wrong guesses

Asking at first made 40 nodes worse, up to 25 failures of 36, and three rounds of changes to budgets and to whom a node looks for did not
help. The cause was older: a question skipped every connection with a frame waiting, so of two asked in one tick the second went to nobody.
Those three changes were kept, and not measured one by one afterwards.

## What is not promised

- Nobody can dial a node whose address the log lacks, so a new or moved node must reach some manager directly.
- Managers do not borrow. One knows only the relays in the part of its log that it knows to be committed, and with an empty disk none.
- After an earlier pattern, a gateway that cannot reach the managers acts on what it last heard: it may be fenced, or not know
  which copy is current. The test of two patterns does not judge it.
- An approval that is being weighed when the network changes may suit only the old pattern. That test gives it 400 ms to commit
  before it reads which copies are current. It was added after one such failure in 1,008.
- A long detour is not shortened while it works and the direct link stays cut. Finding one can take seconds,
  so copies that only such a route joins may first drop one of the two, and then catch it up.

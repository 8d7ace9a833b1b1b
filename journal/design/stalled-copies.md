# Copies that stay behind, and moves by real size

## The problem

Moves began only on a verdict about links, or on a server's report of a failed disk. Three reproductions on real processes showed what that missed.
With a frozen file system, a server stayed `up` and its unit stayed on one copy. So did a stale copy on a server that was too small, beside an empty server.
And a drain reserved the sender's mean size for each unit, so a 600 MiB unit filled two 512 MiB servers in turn, without end. `rebalance` counted copies.

## One rule

A copy that makes no progress for `rebuild-after` is made again elsewhere, under the cooldown and the brakes. These measures of progress were weighed on paper. Only the last was built.

| measure | why not |
| --- | --- |
| A case for each cause: hung, full, no route | The next cause would be missed, as these were. Causes now only word the note. |
| Time since the unit was degraded | A healthy 2 TiB resync takes hours. |
| Bytes sent | A resync onto a full server sends the same few chunks in each new session, for ever. |
| Bytes left, against the last report | The same loop makes that figure rise and fall. |
| **Bytes left, against the lowest so far** | Chosen. The loop can set only a few new lows. |

Copies between two servers take turns at one budget, so one's progress counts for all of them. The clock stops while the server is down or in maintenance.
Otherwise a rack that came back after an hour would be overdue at once, and start moves in the seconds before its resyncs showed progress.

A wrong judgement costs bytes only. The resync goes on beside the move, and the first to finish wins. A move's stalled target is simply paused, since
paused moves already look for another target. It is then left alone for three cooldowns, or else the two lightest servers would alternate and a third never be tried.

The brakes are one-sided. Stalled servers count against each other, and dead ones count against them, but not the reverse. Below 20 servers the limit is one,
so a single full disk would otherwise have stopped every rebuild. The first version also counted a dead server that had been emptied, and so held back its rack's other server for good (`testdata/stalled`).

A hung disk needs its server's own word as well, because its idle units are not stale. The server counts work that is outstanding, and writes a block every 5 s while idle.

## Sizes on demand

Sizes in every report would be 1,000 figures a server each second, to every manager, at 400 servers and 400,000 units. The leader asks instead, while a plan has a use for the answer.
Until it comes, a unit is taken to be full, so a move that fits in any case does not wait.

`rebalance` lowers the sum of weight²/capacity. Two wrong guesses, both seen in `testdata/sizes`, where one server of six starts at 78% and another at 0%:

| version | fullest and emptiest | most and fewest copies | moves |
| --- | --- | --- | --- |
| Fill one target at a time; a copy moves once | 39%, 19% | 15, 3 | 22, and a second rebalance moved more |
| One move at a time, to the lightest | 29%, 19% | 18, 3 | 23 |
| ... and nearly empty units go only where there are fewer (chosen) | 29%, 19% | 10, 7 | 10 |

With 300 units of skewed sizes and three new servers, it moved 1.28 to 1.35 times the bytes that lay above the mean, and left every server within 10% of it (`TestRebalanceEvensOutBytes`).
On real processes, two servers with 512 MiB each beside two empty ones, with about as many copies, ended at 256 MiB each.

## What chaos found

Every fault in a chaos run used to heal. Each run now ends with one that stays, which adds a fifth to the simulation's CPU time. Its first 24 seeds found one fault: with one copy dead and the other's disk failed,
a move showed as running for ever, and nothing in status gave a reason. The first guess, that the move had begun from the failed disk, was wrong: it had begun from the dead server, whose last report was still fresh. Both are now covered.

## What it costs

At 400 × 120 with 400,000 units, on a busy shared 32-core EPYC (`go test -run '^$' -bench Step ./internal/control/policy`):

| work | time |
| --- | --- |
| A step with its plan, idle | 0.2 ms |
| ... while rebalancing onto 20 new servers | 5 ms |
| ... while a rack drains | 15 ms |
| ... with another rack dead too | 24 ms |
| Reading progress in that state, once a second | 20 ms |

## Left open

A copy that crawls still makes progress, and is left to the [slow verdict](slow-servers.md). A leader's clocks die with its term, so leaders that change more often than `rebuild-after` never rebuild, as with a server that is down.
A lab cannot hang or fill one node's disk without root, so only the simulation draws those faults.

# A copy that cannot take a log salvages it

**The problem.** A deputy's log served only a copy that was a prefix of it. [The gate](never-fork.md), [the return through the log](returning-through-the-log.md) and [the meeting](a-restarted-primary-meets-its-dropped-copy.md) keep a dropped copy one.
But failing tests showed five ways round them: a refill while the log's keeper is away, a fork among three copies, a tail that was freed, a refill's end, and a primary on an old disk. Each ended in an `accept-loss` that gave up writes which a running server had.
Every earlier fix had closed one such way, and testers had then found the next.

## Options

| option | result |
| --- | --- |
| A refill waits for the keeper. | Rejected on paper. The unit would stay on one disk for as long as a third server is away. It also does nothing for forks. |
| Prevent the fork among three copies. | We found no way. Either secondary may be the one that is left, and either may be ahead, unless each waits for the other before it stores. |
| [Mend the copy](mending-from-the-log.md), so that it relieves. | Built earlier, and removed. It must prove that the copy equals the primary, so it failed across restarts and snapshots. |
| Apply the log's changes as they are, with their layers and merges. | Designed, and not built. A half-refilled copy has a later table than the log, in which a layer may be gone or its number reused. |
| **Write only the clients' changes, over the top layer, with no head.** | Chosen. It proves nothing, so it needs no rule for any of those. The result is a mixed copy, which `accept-loss`, refills and restores already know. |

So a way round the prefix rule now costs a command, and no longer data. `replica/salvage.go` has the rule.

## The details that needed a choice

| question | answer |
| --- | --- |
| A refill has brought later writes than the log's. | A blind replay would undo them, and so lose writes that the copy had. Versions are random, and say nothing of order. So a refill that follows a closed log has the store list the chunks that it changes, and the salvage leaves those alone. |
| The copy restarts halfway, and that list now has the salvage's own chunks. | Their versions have the top bit set, which no other has. |
| The log is live. | It has every later write too, so all of it is replayed. That undoes part of the refill, so it waits until the primary is down or stalled, and not merely late. At the log's end the deputy shuts the primary out, as for a relief. |
| The volume was rolled back. | Writes from before that are left out. The copy first makes up for the rollback, or its acceptance would discard the salvaged writes. |
| The disk may be the right one, after all others were reverted. | The store remembers the head that it had, and a returning primary weighs that. At first such a disk salvaged nothing while the other copy might return, which [lost logged writes](../bugs/copies/two-salvages-that-ended-too-soon.md). |

## What the first version had wrong

We found these by reading it again, before any tester had it. Each has a test.

| guess | the rule now |
| --- | --- |
| A salvaged copy is like any mixed one. | Not for repairs. A mixed copy vouches for each block that its primary has not written since the copy was whole. A salvage may put a later layer's write there, so a returning primary could have repaired a snapshot with later data. A salvaged chunk now proves nothing by its head. |
| It can begin anew with each record. | That put older writes over newer ones for a while, and `node disk-lost` brings a record. It now goes on from where it was. |
| A rotten entry ends it. | Blocks that a refill had brought then stayed at older logged writes. It now goes on behind that entry. |
| A copy that says it takes no log has taken it. | It may not have heard of the offer yet. This race was older than the salvage. Such a copy now says that it may gain. |

## What it costs

Nothing while a unit is served, but for that list during a refill after a dismissal: some 50 bytes of memory for each chunk that it sends. A salvage reads the whole log once, as a relief does.

## Checked

| check | result |
| --- | --- |
| `TestSeedsOfSalvages` | It writes, trims and takes snapshots before, during and after the log, cuts the refill at a random point, and restarts the copy as it salvages. 40 seeds pass, and four are in the suite. |
| Real processes, with 24 logged writes of a MiB and the keeper killed before the refill | Commit 1dade88c lost 20 of them. None is lost now, nor a later write that the refill had brought. |
| All 231 disasters of `TestFollowingTheAdviceOfStatusLosesNoMoreThanItMust` | They pass with no excuse for a loss. |

No model has the salvage. It never makes a copy current, so the models' rules are as they were.

## A deputy for copies that differ after a restart

The lower of two restarted copies is dropped with no deputy, since it could never take the log. It could now salvage one, so we built that. Commit fb2575e1 has it, and the next reverts it.
In a story, all servers lost power with a write in flight in each of 64 units, and a client then wrote to each unit once. These are six schedules of each.

| | no deputy | with a deputy |
| --- | --- | --- |
| Writes that counted as on one disk | 11 to 19 | 1 to 10, which the log had too |
| Time until all 64 were answered | 365 to 458 ms | 357 to 450 ms |
| Decisions to drop a copy or approve one disk | 7 or 8 | 18 to 24 |

The replica's tests and the stories of power cuts passed with it. We left it out all the same. It covers well under a second and a half after a restart, and until the refill's approval it shows a deputy that can give no relief.
A second power cut would also meet a restarted deputy, where today it meets none, and we had not played that on real processes. To name the deputy with its approval in one entry would save the extra decisions, and show it for what it is.

## What remains

- A salvaged copy needs `accept-loss`, even where it has every write. A forked one may show a write that was never acknowledged.
- It lacks the snapshots since its drop. If the volume was rolled back to one of those, it lacks the writes before that rollback too.
- A copy that began empty salvages nothing. The log's blocks give `EIO` there, like the rest of what it lacks. It could make each chunk present with its other blocks bad, but a later refill would then send that chunk ahead of the layers that hide it, so the order of `columns.go` would have to change too.
- A prefix of the log stops before a damaged entry, and salvages nothing behind it. It keeps its head, since the deputy may yet return on a sound disk.
- A later write that the refill had brought can still give way to the log's: a trim of whole chunks, and any write in a MiB that has a missing block, or whose layers the refill had not finished.

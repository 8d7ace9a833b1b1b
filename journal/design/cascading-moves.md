# Cascading moves

## The problem

A move copies up to 2 TB over the network that has just shown a fault. If the copying makes another server
look bad, or a flapping link sends the same unit back and forth, the cure spreads the disease. P5 puts a
number on one part of it: no unit moves twice in 10 minutes because of a flapping link.

What is decided was measured on the model in `internal/control/policy`: the real classifier, policy and log in virtual
time, around modelled nodes whose copies take 3 s. What copying does to clients was measured on real
processes, under "Pacing".

## A cooldown with no trusted clock

The cooldown has to outlive leaders, and wall clocks jump. So each log entry carries its leader's term and
the monotonic time since that leader took office, and the log adds up only those. The time from the last
entry to an election is never counted, so a failover can only lengthen a cooldown.

The obvious start for a cooldown is the stamp of the entry that moved the unit. That is wrong: an entry can
commit minutes after it was stamped, and the unit would get those minutes for free. A cooldown starts
instead at the first stamp that was read after the move had been applied, which costs one empty entry. While
any cooldown runs there is one more a minute, so that a failover loses at most that minute. After that the
log is silent (`TestIdleClusterWritesNoEntries`).

The log checks the cooldown itself. A move that claims an excuse (a lost disk, a drain, an approved rack, a
rebalance) starts only if the log's own state shows it.

Four hours of one server after another flapping, at periods from 0.4 s to 2 minutes, on 9 servers and 18
units, with a new leader every 2.5 minutes on average (`go test ./internal/control/policy -v -run 'TenMinutes|Shuttle'`):

| cooldown | seed | flaps | leaders | log entries | moves | started within 10 minutes | closest two |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 min | 0 | 4,756 | 92 | 671 | 183 | 0 | 648 s |
| 10 min | 1 and 2 | 3,902 and 5,478 | 90 and 100 | 736 and 681 | 197 and 191 | 0 | 632 and 612 s |
| 1 s | 0 | 4,756 | 92 | 2,147 | 289 | 146 | 36.5 s |

The 12 to 48 s above ten minutes is the price of counting only measured time. (The 1 s row's entries are
mostly stamps, which come at a tenth of the cooldown.)

To see whether the tests could fail, eleven bugs were planted in the log's rules, one at a time. The random
test, which commits entries late, twice and out of order, caught eight. It missed a replayed join, which has
its own test, and both ways of starting a cooldown from a stamp that was read too early. Those two need a long
delay at just the wrong moment, so they got `TestEarlyStampDoesNotStartCooldown`.

On real processes (`causeway bench fleet --parts cooldown`, 30 minutes, 13 leaders killed), 46 of 82 moves
were of a unit that had moved before, and the closest two were 643 s apart.

## Brakes: none, rather than the first few

A cap on how many servers evacuate at once would still empty all of them in turn. When more servers fail
together than one fault explains, or a whole rack does, the cause is probably shared, so none of them moves
until an operator approves the rack. With 4 of 12 servers dead for 30 minutes nothing moved; approving their
racks released 20 moves (`testdata/third`). At 85% full, a server verdict that stood for 10 minutes moved
nothing (`testdata/full`). The cost is plain: two dead servers of six stay unrebuilt until someone acts.
`status` says so and names the command.

The brake began as two percentages in the settings, beside the classifier's own limit on blame. Two limits
for one thing could disagree, so there is now one. It does not count servers that are already empty: or else
a server that died last month, and was never removed, would stop every later rebuild.

## What else was tried

**Longer calm for a fault that comes back.** Each relapse adds 5 s, up to 15 s. On the three runs above it
made no clear difference to the log: 528, 581 and 528 decisions with it, 555, 574 and 547 without. The
damped cells already absorb fast flapping, and slow flapping outlasts any wait that P4 allows. It stays
because it costs little and spares a gateway's clients some handovers, but it is not what bounds the log.

**Downtime counted towards evacuation.** This was found on real processes, with `evacuate-after` at 3 s. A
killed server on an idle cluster got a `server` verdict 0.4 s before its `down` verdict. Both stood while it
was away. When it came back the first had stood long enough, and its units left a healthy server. The
evacuation timer now restarts for as long as the server is down (`testdata/reboot`).

**Choosing the two lightest servers for each unit.** Servers that fill in step then pair off for good: in a
cluster of six, s1 only ever shared units with s2 and s3, who would carry all of its load and its rebuild.
Counting already shared units a little against a partner gives all 4 possible partners there. At 400 servers
and 100,000 units every server has 500 copies, leads 250 and has exactly 10 partners: 2,000 pairs that need
connections, of 76,000 possible.

## Pacing

`causeway bench fleet --parts moves,moves-4k` caps six servers at 32 MiB/s each way and evacuates one. The
clients are editors, whose own 4 MiB reads queue for over 100 ms, or send 4 KiB requests alone, so that every
queue is the moves'. The aim is 70% of the spare bandwidth, at under twice the p99 without moves. These runs
shared a busy machine; each figure is one run. Most later rows were in a tmpfs.

| | 4 KiB: bandwidth used | p99 ratio | editors: bandwidth used | p99 ratio |
| --- | --- | --- | --- | --- |
| no pacing at all | 94% | 25 | 91% | 4.2 |
| whole chunks, at a rate steered by a probe | 34% | 24 | 32% | 1.8 |
| pieces, in a window steered by their round trips | 79, 80% | 1.7, 1.6 | 67, 69% | 1.1, 1.2 |
| ... tolerating 1 ms of queue, not 0.5 | 79% | 2.0 | 65% | 1.1 |
| ... tolerating more where clients queue anyway | 82, 81% | 1.8, 1.7 | 69, 64% | 1.2, 1.2 |
| ... sending on blind when answers are overdue | 80, 80% | 1.8, 2.0 | 68, 73% | 1.4, 1.2 |
| ... steered by the way out alone | 92, 92% | 1.6, 1.6 | 72, 70% | 1.0, 1.0 |
| the same, three runs on a disk | 93% | 2.1, 3.1, 2.9 | 70, 67, 75% | 1.1, 1.1, 1.0 |
| ... with half the least piece and tolerance, and more where clients queue (chosen) | 90, 90% | 1.7, 2.0 | 80, 82% | 1.4, 1.5 |

**The first pacer had the worst of both.** At any mean rate a 1 MiB chunk holds this link for 31 ms. Its probe
saw those bursts and cut the rate, which made them rarer and no shorter.

**So a chunk goes in pieces**, of 8 KiB upwards. Sending them under the chunk's lock would stall writers
instead. Storing each piece as it comes would leave a half-copied chunk on disk under some version, and
versions are what a resumed move trusts. So pieces go to a buffer in the learner's memory, under no lock. The
sender then takes the lock, compares, and orders the chunk with only the blocks that changed meanwhile.

**Three wrong guesses** followed, all that the window was too timid. A trace of each server's rate showed the
cause: a server that was *receiving* at its full rate sent at a third of it. The answers to its own pieces
waited in the queue that other senders had made, and more tolerance only made that queue longer too. Now the
learner answers with its own clock, and a queue counts only if the way out shows it as well as the round
trip. The second condition is what makes clock drift harmless.

**One tolerance does not suit both loads.** On a disk and a quieter machine that version missed both aims: too much
queue beside small requests, and too little to carry a sender through the times when its answers wait behind an
editor's read. So the second wrong guess came back, and now worked: the tolerance is a quarter of the mean delay
on the path, from 0.25 to 20 ms. The 4 KiB ratio is still a miss: on a quieter machine the same 2.5 ms of added delay gave 2.45.

**Resting closed it**, since that load had 20 points of bandwidth to spare. Neither half works alone. These are single runs in a tmpfs, some beside other work:

| after a queue, where clients make none | bandwidth used | p99 without and with moves, ms | ratio |
| --- | --- | --- | --- |
| only shrink the window | 91, 86% | 1.8 to 7.3, 2.9 to 6.8 | 4.2, 2.3 |
| also grow only every 50 ms | 88% | 3.4 to 7.6 | 2.2 |
| or rest for 10 ms | 91% | 1.9 to 6.3 | 3.3 |
| both, resting 2 or 6 ms | 89, 89% | 2.3 to 4.4, 2.0 to 3.9 | 1.9, 1.9 |
| **both, resting 10 ms** | 81, 80, 82, 81% | 2.0–2.4 to 3.4–3.6 | 1.75, 1.8, 1.5, 1.5 |
| both, resting 20 or 60 ms | 69, 45% | 3.4 to 6.1, 2.4 to 3.1 | 1.8, 1.3 |

It costs a move on an idle, fast path, where a late goroutine looks like a queue: 175 MiB/s instead of 185 at the default cap, and 270 instead of 347 with none.
Resting only when the window is small did not win that back (280), and gave ratios of 2.0 and 1.7.

**Resyncs waited behind moves.** Copies took turns at the budget by the chunk, and a resync sends only a chunk's changed blocks. With 64 KiB of those, beside eight moves,
it had 0.8% of the budget (`TestResyncGoesBeforeMoves`). A second rate limit for moves would not help where the network sets the pace. So while a unit with one copy is being
sent, the others share one turn and rest three times as long as they work. The resync now has 76%.

With a cap of 1 GiB/s, where the 200 MiB/s budget is the limit, one run on an overloaded machine used 64% at a
ratio of 2.3. At 119 MiB/s it used 84% at 1.3.

Even with no pacing, no new verdict appeared: the link layer [tells slow from cut](slow-is-not-cut.md). The
cascade that we could provoke was in latency alone.

## What it costs

At 400 × 120 with about 100,000 units, on a shared 32-core Xeon
(`go test -run '^$' -bench . ./internal/control/placement ./internal/control/policy`):

| work | time |
| --- | --- |
| One step of the policy, idle, with classification | 0.11 ms |
| The same while a rack of 20 servers drains | 1.6 ms |
| Degrade all of one server's units, then rejoin them | 1.1 ms |
| Build the deltas of one such entry for all 520 nodes | 3.2 ms |
| Write a snapshot, and restore it | 114 and 214 ms |

## Left open

The window sees queues in the network and in the two processes, and none in the disks. Those are protected
only by the byte budget and the limit of eight chunks in flight, and no run had a slow disk.

## Moves in `bench fleet`

Six servers are capped at 32 MiB/s each way and hold 3 GiB of volumes. One flaps, and its 1 GiB moves off. Spare bandwidth is
the most that the running moves could send between their servers, after what each sent for clients. The target is 70% of it, with
client p99 under twice its level under the same verdict without moves.

| part | clients | spare bandwidth used | p99 without and with moves | ratio |
| --- | --- | --- | --- | --- |
| `moves` | editors, on a fifth of the bandwidth | 77% | | 1.5 |
| `moves-4k`, three runs | 4 KiB requests | 80%, 82%, 81% | 2.0 to 3.6, 2.4 to 3.4, 2.3 to 3.4 ms | 1.8, 1.5, 1.5 |

These are `257ccae` with `--data 3GiB`, in a tmpfs, on 3 cores a lab. On the EPYC's disk, `moves-4k` used 85% at a ratio of 1.6. Moves yield to queues in the network, and not to those in a disk.

| part | what happens | result |
| --- | --- | --- |
| `resume` (45639e0) | A 512 MiB move's target is killed, and later its sender. | 512 MiB sent in all |
| `full` (45639e0) | At 87.5% full, 4 of 12 servers are cut from the gateways, then from everyone. `rebuild-after` is 10 s. | no move |
| `cooldown` (e5d36e6) | Servers flap in turn for 30 minutes, and 13 leaders are killed. | 82 moves; a unit's closest two were 643 s apart |

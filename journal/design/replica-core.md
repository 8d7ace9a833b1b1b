# The replica protocol as a pure core

## The problem

The rules of replication were methods of one type, `server.unit`, spread over more than 20 files. Each rule sat beside a
lock, a timer, a closure for the store or a call on a link. The package had 135 lines of tests for 5,100 of code, so a rule
could be tested only through whole nodes: a minute for the simulation, and no way to hold one message back. The secondary was
a field, `partner`, and three copies were coming.

## What was built

`replica.Replica` takes events and returns outputs, as etcd/raft's `RawNode` does. `server.unit` holds its lock and carries
the outputs out. `resync` is the job that fills a learner. The replica is seven parts, each using only those before it:
`proposer`, `local`, `trust`, `receiver`, `primary`, `clients` and `failover`.

It did not get smaller. 5,141 lines became 2,940 in `replica`, 2,725 in `server` and 689 in `resync`. The difference is mostly
the boundary: the outputs, the interfaces and their comments.

These options were weighed on paper, and only the chosen ones were built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How does an op reach the store? | **A call, `Store.Submit`.** It is the one output that is not returned as a value. | The store takes or refuses an op on the spot, and that decides whether a write gets a place in the order. As a value it needs either an undo of the head and the writer table, or a continuation at each place that submits. Reserving room first takes the store's lock twice for each write. |
| How does the core know of links and disks? | **It asks `Host` and `Peer`**, whose methods only read, or draw a number. | Passing a snapshot with each event would compute, for every unit and tick, what few of them need. `Trickling` takes the link's lock. |
| How does it know the time? | **Events off the path of a request bring it.** The others return `WantStep` in the rare case that they need it. | A time with every event reads the clock five times for each write. |
| What are outputs? | **One small type each, in one queue.** The three on the path of a write or read point into memory that is used again. | One struct with every field hides which go together. A list for each type loses their order, which matters: a change must be sent before the reply that frees its buffer. |
| Where do the needed chunks and the change log live? | **In the core.** | In `resync` they would be out of reach of the core's tests, though the write path updates them, and missing a write there loses data. |

## Speed

`causeway bench io --duration 5s --size 128MiB`, in a tmpfs, on a 32-core machine that was busy with other work. Six runs of each
build, alternating. The figures are the servers' CPU time for one request, in µs: the median, and the range.

| load | before | after |
| --- | --- | --- |
| read-4k | 66.7 (65.9 to 73.9) | 63.2 (51.3 to 75.1) |
| write-4k | 75.2 (73.2 to 76.7) | 69.0 (61.0 to 79.7) |
| mix-4k | 66.5 (62.3 to 68.2) | 60.7 (54.2 to 71.4) |
| read-1m | 1,357 (1,293 to 1,437) | 1,282 (1,146 to 1,425) |
| write-1m | 2,779 (2,654 to 2,989) | 2,536 (2,435 to 2,814) |
| read-depth1 | 234 (197 to 264) | 231 (156 to 235) |
| write-depth1 | 427 (370 to 475) | 410 (245 to 447) |

That shows no cost, but no gain either: every pair of ranges overlaps. The gateways' code did not change, and the ratio of the
servers' CPU to theirs moved by between -3% and +5%. The core itself allocates nothing for a read or a write, which a test holds it to.

## What does behave differently

- The end of an inquiry for receipts counts only for the round that began it. Before, one from before a unit was contested could end the next.
- A chunk is put together when it arrives, not when its turn comes. One that was sent again no longer clears the pieces of the next.
- A duplicate is counted in the metrics when it is answered, and a repair when the store takes it. The map of an incomplete unit counts as a read.

## A list of copies

`RecordOf` turns the log's two names into lists, and a test forbids the other files to look at `Secondary` or `Degraded`. The tests'
own log hands out lists of three. Writing the rules for a list raised these points:

- A primary watches each secondary, and a secondary only the primary. A request to the log names the copy to drop.
- An untrusted copy may drop only one that it has found to have no more than itself. With a single flag, two old disks could
  drop the third copy, which has the data.
- A request's head may become the floor only if the asker is then, or was until then, the only current copy. Another secondary may not have reached it.
  The tests' log does this, and the real one must when it names three.

Still to do for three copies: survivors whose heads differ drop the lower, where they could exchange the tail. And `server/repair.go`
and `server/missing.go` ask and repair only the first secondary.

## Planted bugs

Each was a patch of a line or two at 1e113bb. "Seeds" counts the failures among 200 runs with two copies, and 200 with three. The
transcripts and all 400 seeds take 2 s together. The last column is from the tests that [caught these bugs before](planted-bugs.md).

| bug | transcripts | seeds | simulation, real processes |
| --- | --- | --- | --- |
| Acknowledge before the secondary syncs | `writes` and 7 more | 200, 200 | `TestNoAcknowledgementUntilBothCopiesHaveSynced` |
| Skip the epoch check | `whose-word-counts` | 0, 0 | `TestOldEpochsAndOldNumbersNeverWrite`, `TestP3GatewayWithAnOldEpochNeverWrites` |
| Skip the check for a fenced gateway | `whose-word-counts` | 0, 0 | `TestP3FencedGatewayNeverWrites`, which does not finish |
| Skip the read's confirmation | `reads` and 3 more | 1, 2 | `TestDeposedPrimaryAndItsGatewayGiveNoAnswers` |
| Forget duplicates on failover | `writes` and 2 more | 155, 184 | `TestOldEpochsAndOldNumbersNeverWrite` |
| Let a write land that its writer gave up | `writes` | 2, 3 | `TestOldEpochsAndOldNumbersNeverWrite` |
| Trust a restarted disk | `old-disks` and 2 more | 22, 28 | 11 in the whole simulation, with `TestOnlyCopyOnOldDiskRefuses` |
| Drop a learner while its rejoin may commit | `learner-fails` | 1, 3 | `TestNoWriteAloneWhileARejoinMayCommit` |
| Miss a write made while copies are compared | none at first, now `learner` | 67, 115 | `TestWritesAtEveryStepOfACopyReachIt` |
| Lead without closing the session that was followed | `deposed-primary`, `three-copies` | 13, 21 | not run |
| Open a session between unequal heads | `copies-differ` | 17, 31 | not run |
| Let a read pass a write in flight | `writes` | 194, 198 | not run |
| Answer a read before its fence is durable | `fences` | 0, 0 | not run |
| Keep a fence on the primary only | `fences` | 0, 0 | not run |
| Ignore the receipt in a request | `late-receipts` | 0, 0 | not run |
| Ignore the log's floor | `old-disks`, `late-receipts` | 0, 0 | not run |
| Let any server open a session | `whose-word-counts` | 0, 0 | not run |
| Take one follower's consent for all | `three-copies` | 32, 181 | not run |

`TestOldDiskWaitsForItsPartner` no longer catches a trusted old disk. It did not just before this change either, when 10 other tests did.

With no bug planted, 5,000 seeds of each size pass. The seeds have one writer, no fences and at most one old disk at a time, which is
why only transcripts catch the bugs in those rules. Repairs and missing blocks have no transcript, and are tested in the simulation.

## A wrong guess

A script took it that a sealed learner is counted at once, and made it primary while it was still stale. The two servers then
filled each other for ever. The log is asked only at the tick after the learner's confirmation. The scripts' log now refuses
such a swap, as the real one does, and a run that never falls quiet fails.

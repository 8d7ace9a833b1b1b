# Both disks sync a write at once

**The problem.** [A primary stores a change only once its heir has it](never-fork.md). For a small write, "has" meant "has synced", so it took two syncs in a row.
The limit is one round trip and one sync: the secondary's path alone needs that much.

## Options

| option | result |
| --- | --- |
| The primary syncs the write at once, as a record that is not yet history, and a later record commits it | Rejected on paper. Before the commit is synced, an acknowledged write is provisional on this disk. After a crash it must count, or one disk would lack it, and must not count, or the primary may have forked. Only the other copy can say which, so an only copy could not start. It also needs a new format, and reads of records that the index lacks. |
| The primary syncs the data at once, and only the journal's record waits | Rejected on paper. For a small write the record's sync is the whole cost. |
| Keep what each write replaces, and undo | Rejected before, for [the same reasons](never-fork.md#options). |
| The answer to one change says which later ones have arrived | Rejected on paper. It costs no message, but helps only a unit with several writes in flight, and by half a sync. |
| Ask behind every change whether the heir's process has it | Built first. It reaches the limit, and costs a busy server 5 to 13% more CPU time for each write. |
| **Ask where that pays** | Chosen. |

The question is the confirmation that reads use. Large and late changes had it already, so it needs no format, and a server of the last release answers it.
It leaves in the same packet as the change. The primary's path is then a round trip and its sync, which is no longer than the secondary's.

## Why it is safe

`replica/given.go` has the argument. In short: only the process that said yes can take over or give a relief, and it first syncs what it was given. One that crashes is a prefix of the primary, and must meet it before it does anything.

The first version of the gate had this argument, and little to check it. The model knew only syncs, and the seeded runs asked only at ticks. Making the rare path the usual one called for a second look.

| case | finding |
| --- | --- |
| The secondary has no space for the change, and keeps it in memory | **A hole.** The primary went by the flag for a full disk, as last heard, and that can have cleared. [Fixed](../bugs/copies/a-primary-stored-what-its-secondary-held-back.md). |
| The question overtakes a change on the bulk connection | We wrote a guard, and took it out. A learner is counted only after it has answered a later change. The seeded runs now let questions overtake such changes. |
| The secondary's write fails | Its store has then failed, and it cannot take over. |
| The secondary takes over, and crashes before its sync | It meets the old primary, whose tail has the change. A transcript shows that. |
| A deputy's write fails | It may still give a relief, if its disk takes the record of that, from a log that lacks the change. So a small change gets no question beside a deputy, as before. See below. |

| check | result |
| --- | --- |
| `model/deputy.pml` with `GATE`, where a restart now loses what was not synced | No error. An answer before the sync gives one, and so does a takeover by a restarted copy. |
| `TestAnyTwoOfTheCopiesAndTheDeputyServe`, with a question behind each change in two seeds of three | 36,000 seeds pass. |

## When it pays

A question saves one sync, and costs a reply and a wake-up on each side. These are three runs each, in turn, on an AMD EPYC that ran nothing else. Its processors waited 0.2 s at most in a run of 48 s.

| `bench io`, 4 KiB | no question | always |
| --- | --- | --- |
| Median lone write, 4 cores | 1.49, 1.46 and 1.42 ms | 1.06, 1.18 and 1.18 ms |
| The same, 32 cores | 1.42, 1.44 and 1.38 ms | 1.27, 1.38 and 1.51 ms |
| The same, 4 cores and a tmpfs | 0.80, 0.81 and 0.85 ms | 0.81, 0.80 and 0.92 ms |
| Writes a second with 96 in flight, 4 cores | 12,550, 12,460 and 12,090 | 12,820, 11,800 and 11,170 |
| The same, 32 cores | 17,660, 17,050 and 17,190 | 18,320, 18,450 and 17,950 |
| The same, 4 cores and a tmpfs | 18,150, 17,440 and 17,680 | 15,810, 17,090 and 13,800 |

We had guessed that questions would cost little under load, since a pair of servers has only one in flight. There were still six for every ten writes.

We then tried to tell a shortage of processors by the ratio of a change's time to a question's. It was 1.9 for a lone write in a tmpfs, 1.7 for many, and 2.3 for many on a disk, which separates nothing.
So a server asks while it has under four changes in flight, or while a change takes three round trips or more. Both times count as at least 1 ms. `server/overlap.go` has that rule, and safety does not rest on it.

## What it gains

A lab of three servers ran on four cores of a busy AMD EPYC, with under 1% of the time stolen. Each had an ext4 on a loop device whose flush was delayed. The three builds ran in turn, three times.

| median lone write of 4 KiB, in ms | dae66154 | with the gate | with the question |
| --- | --- | --- | --- |
| No delay | 2.2, 1.5 and 1.3 | 2.6, 3.6 and 2.2 | 2.3, 2.2 and 2.3 |
| A flush of 5 ms | 10.0, 9.5 and 8.9 | 15.1, 16.1 and 16.0 | 9.3, 11.2 and 9.8 |
| 20 ms | 26.4, 24.8 and 28.7 | 43.2, 41.3 and 41.6 | 27.8, 27.3 and 27.7 |
| 60 ms | 66.9, 66.0 and 68.5 | 82.6, 82.9 and 84.1 | 65.3, 69.0 and 70.3 |

`TestBothDisksSyncALoneWriteAtOnce` holds that in virtual time. Without the question, syncs that are 5 ms slower add 9.3 ms to a write.

With quick disks the gain is small. These runs are from the quiet machine, with the final rule. The last column is a throwaway build with no gate, which is not safe.

| `bench io`, 4 KiB | with the gate | with the question | no gate |
| --- | --- | --- | --- |
| Median lone write in ms, 4 cores | 1.61, 1.40 and 1.42 | 1.27, 1.31 and 1.23 | 1.09, 1.06 and 1.18 |
| The same, 32 cores | 1.31, 1.46 and 1.44 | 1.46, 1.33 and 1.35 | 1.40, 1.25 and 1.20 |
| The same, 4 cores and a tmpfs | 0.90, 0.82 and 0.76 | 0.86, 0.78 and 0.95 | |
| Writes a second with 96 in flight, 4 cores | 12,250, 12,480 and 13,050 | 11,820, 12,060 and 13,630 | 13,240, 14,140 and 14,300 |
| The same, 32 cores | 17,910, 17,080 and 16,770 | 16,540, 17,630 and 18,620 | 19,740, 20,790 and 21,190 |
| The same, 4 cores and a tmpfs | 16,100, 17,440 and 18,050 | 15,410, 16,800 and 18,940 | |

A lone write takes the servers about 15% more CPU time on 32 cores, and the same on four.

## What remains

- **Saturated writes are still about 15% below those with no gate.** Questions do not win that back, since they cost as much CPU time as they save. The gate's own code is not the cause: in a profile, submitting took 2.3% of all time in dae66154, and 1.9% with the gate.
  We think that a fixed number of writes is spread over one more stage, so that each batch is smaller. Counts of syncs on a busy machine were too noisy to show that.
- **A small write beside a deputy takes two syncs,** or one and about 20 ms. A deputy that kept the changes which it failed to write, and gave them from memory, would end that.
  It would also close a fork that large and late changes still allow: the deputy's write fails once, the primary is relieved in the few ms before it dismisses that deputy, and its successor dies before the refill. The unit then waits for an operator.
- **After a power cut either copy may be ahead,** as in the last release. So a primary that returns after `recover` can [stop its unit](three-waits-that-stay.md), where mostly secondaries did.

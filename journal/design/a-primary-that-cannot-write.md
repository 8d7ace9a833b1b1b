# A wrong drop onto a primary that cannot write

This was built, and then [replaced](never-fork.md) before any release had it. Commit e2fa41f6 has the code.

**The problem.** In about one run of ten, `mend-flapping-copies-obey-p5` left a unit unserved for 60 s. The secondary s2 had just begun to lose all packets over 1,400 bytes.
It had the healthy primary s1 dropped for a missed ping, and was then marked down itself. s1 never relieved it.

The logs did not say why, so what follows is the cause of the same symptom in a simulation. A simulation in which the primary only paused did not show it either: 176 timings passed. It took a primary with writes that its partner had not got.
Then 6 timings of 32 stuck, and one of those was a plain kill of the successor. So large packets were not the cause:

1. The dropped primary has forked, with a surplus of unacknowledged writes.
2. It may [mend itself](mending-from-the-log.md) only once the deputy's log has the gateway's repeats of those.
3. The successor gets no repeat, since those are large, or since it has died. Its small messages still have the forked copy give up its head.

So one hiccup and one fault stopped a unit, if they came within a few ms of each other.

## The rules

| rule | where |
| --- | --- |
| Once the deputy has shut the primary out, a forked copy repeats its own surplus, after the log's end. Each write must still pass the writer table and the fence, and the log must have left its blocks alone. | `replica/surplus.go` |
| The copy keeps its head until the log could give it one. It is not told where to mend until the log has entered the new epoch, and it is not refilled until the log has all that was ordered by then. | `replica/catchup.go`, `deputy_session.go` |
| A primary that opens a session with its deputy in a later epoch enters that epoch before it answers anything. | `replica/deputy_session.go` |

The third rule keeps the first safe. Without it, a primary that outlives a failed relief can acknowledge a write whose head is below the repeated ones, and the copy then passes for being ahead of the log.

## Options

| option | result |
| --- | --- |
| Test the asker's port harder before a drop | Rejected on paper. The fault can begin just after any test, and a kill passes none. |
| Call a log that has only the empty entry "unanswered" | Rejected on paper. The successor has served reads by then, and their receipts are above the forked copy's head. |
| Keep the surplus in the blocks, and take the log's head | Rejected on paper. The other copy would pass for a prefix, and lack a write that is then acknowledged as a duplicate. |
| Ask for the relief with no head, and order the surplus in the new term | **Built, and it failed.** It passed the simulation, and seed 154 of `TestSeedsWithDeputies` crashed the copy between the commit and its sync. The only current copy was then half filled, and the unit needed an operator. |
| Repeat first, in a term of its own | Rejected on paper. No epoch is free: any later one may name a restart of the primary. |
| **Repeat first, in the primary's term, with a salt of its own** | Chosen. Heads that are given twice in a term already occur when a machine is reverted with its memory, and salts already tell those apart. |

## Checked

| check | result |
| --- | --- |
| `TestAHiccupDoesNotLeaveAUnitOnACopyThatCannotWrite` | 5 stories of 16 stuck before. Now the stall is 19 to 62 ms for a kill, and 35 to 115 for large packets. |
| `mend-flapping-copies-obey-p5` | Twelve runs of twelve passed, which by itself shows little. |
| `TestSeedsWithShortTerms` | 20,000 seeds repeated a surplus 1,444 times, with no wrong read and no unit left short. 6,000 of `TestSeedsWithDeputies` did so only 28 times. |
| The transcripts in `replica/testdata/surplus`, with one rule taken out at a time | Each of eight was caught. Without the salt, or without the third rule, an acknowledged write is lost. |

`model/deputy.pml` does not have these rules. Its histories are exact, so it could not check the salts.

## Limits

The copy still waits for the primary in these cases. Each needs the primary to fail within a few ms of a rarer event.

- Its surplus began its own term, or has a change that is no client's write.
- A write of its surplus has been given up or fenced, or the log has changed its blocks.
- A refill, or a catch-up during a mending, has sent it a write that the deputy never got.

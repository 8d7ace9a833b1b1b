# A copy that has forked mends itself from the log

This was built, and then [replaced](never-fork.md) before any release had it. Commit e2fa41f6 has the code.

**The problem.** A dropped copy could take [its deputy's log](the-deputy.md) only if it was a prefix of it. Two common cases were not:

- A primary that freezes may have ordered writes that it never sent, or order more as it wakes. In the simulator that was one pause in six. If its successor then paused, the unit waited for the whole of that pause. `TestAPauseDuringAHiccupOfTwoCopiesIsBrief` had been narrowed to avoid this.
- A refill begins by erasing the copy's head. If the primary's disk was lost before the refill ended, no copy was whole, although the deputy had every write.

## Options

| option | result |
| --- | --- |
| Write locally only after the secondary has answered | Rejected on paper. It ends forks, and puts two syncs in series for every write. |
| Undo the surplus | The store overwrites in place, and keeps no old blocks. |
| Have the new primary send the surplus's ranges | It needs that primary, which is the server that has paused. |
| Catch up from the deputy's log in place of a refill | Not built. It sends a block as often as it was written, and needs a hand-over to the primary's tail under load. It does nothing for forks. |
| Rewind the head to the fork, and apply the log as usual | Rejected on paper. Until the repeats arrive, the copy claims a history that it does not have, and its chunks have the primary's versions. If it crashed then, and the primary lost those writes too, a refill would call two different chunks equal. |
| Order the surplus again after the log | Rejected on paper. Only a primary may order, and the copy cannot lead until it is whole. |
| **Redo the log with no head, until it has covered the surplus** | Chosen. It is a database's recovery from a fuzzy backup, and serves both cases with one rule. |

## The rule

Before it gives up its head, the copy keeps its last marks, its writer table and its terms in memory. It finds the last mark that the log shares, and applies the log from there, with no head and with fresh versions.
It takes a head again once the log has had a repeat of each of its own writes, and has passed the primary's head as of the last thing that a refill sent. Each change of a refill now says what that head was. `replica/mend.go` has the argument.

We first meant to rely on a chunk's being read under a hold, and so having only logged writes. That is not so for a merge that a learner is realigned to, nor for writes that are forwarded. Saying the head costs no bytes, and needs no such reasoning.

**A catch-up mends too.** With relief alone, the restored test still failed in about one run of forty, when it was the deputy that paused. The forked copy needed a refill, whose chunks wait for the writes in flight, and those waited for the deputy.
A primary now says where its term began. A copy that has forked there mends itself from the tail's replay, so most forks need no refill at all.

**A mending undoes a refill,** since it writes old blocks over new ones. With a hiccup of the primary every few seconds, a long refill would never end. So a copy that is over 256 changes into one waits until the primary has been silent for as long as probers wait.

## Checked

| check | result |
| --- | --- |
| The narrowed test, in its first form | 40 runs of 40 pass. |
| `TestSeedsWithDeputies`, 3,000 seeds for each number of copies | 1,610 mendings began and 877 ended, with no wrong read. |
| The same with 600 seeds, and a rule of coverage taken out | **It passes,** for each of three rules. An unanswered write that appears is no wrong read. The transcripts catch the first of them, and the model the first two. |
| The ordinary 200 seeds, after other changes had moved their schedules | **One lost an acknowledged write,** before this was released. A mending had been begun, and had yet to ask for a page. The refill then ended, the log counted the copy, and the mending rewound it. A mending now closes the session first, and none begins in the epoch of a catch-up point. |
| 12,000 seeds for each number of copies | Four ended with equal data under different versions, since a mended copy had kept its fresh ones. It now takes the log's as it ends. |
| `model/deputy.pml` with `MEND` | No error. It has histories and not blocks, so it checks how mending meets sessions, restarts and the deputy's shut, and not the redo itself. |
| `TestACopyThatIsBeingRefilledRelievesItsPrimary` | Both copies read rightly afterwards, each alone. |

## What the model of the operator found

`reliefWaitsForPrimary` lets a relief pass a primary that is unheard since a gap, once an operator has given its disk up and the deputy has restarted. That is safe because a copy which took a restarted deputy's log checks itself against every floor and receipt.
With `OPERATOR` the search found an order that we had missed. The copy takes the log of a living deputy, and so trusts itself. Its request is refused. The deputy then restarts, and the same request is granted, with no such check.
A copy now checks itself whenever the primary has been given up. `TRUSTS_LIVING_DEPUTY` is the old rule. The price is that such a relief waits for every gateway.

## Limits

- A write that the gateway has not yet repeated, or never does, is not covered. The copy [now repeats it](a-primary-that-cannot-write.md), if it may. Otherwise it waits, and is half filled where it used to be forked. It holds every logged write, so accepting it loses less than before.
- No copy mends across a snapshot, a merge or a rollback, or after a restart in mid-refill.

# A primary stores a change only once its heir has it

**The problem.** Quick drops rest on one claim: a wrong drop is harmless, since the dropped copy can take [its deputy's log](the-deputy.md). It can do so only as a prefix of that log.
A primary stored each write as it sent it. So one that hiccuped often had a write which its successor never got, and if the successor then died, the unit stopped. On 48 busy machines, 6 of 52 single losses of a server did that.

## Options

| option | result |
| --- | --- |
| Undo the surplus | Rejected on paper. The store overwrites in place, and the writers' table discards entries. |
| Mark the surplus's blocks unreadable | Rejected on paper. That destroys acknowledged data, since a gateway that died repeats nothing. |
| Keep the surplus | Rejected on paper. It would land behind a fence, or inside a snapshot. |
| [Mend the copy from the log](mending-from-the-log.md), and [repeat its surplus](a-primary-that-cannot-write.md) | **Built, and removed.** Commit e2fa41f6 has it. It passed the scripts of that time, but only for a copy that had kept running, whose surplus was plain writes, with no snapshot since. It gave heads out twice in a term, and no model had its redo. |
| **Store a change only once the heir has it** | Chosen. The primary's disk is always a prefix of its successor's history. A crash needs no code, and fences, snapshots, merges and trims need no rule of their own. No format or level changes. |

A prototype took ten hiccups and deaths, with eight busy units, from ten stopped units to none. `replica/gate.go` has the rule.

## What the prototype had wrong

| guess | what showed it | the rule now |
| --- | --- | --- |
| The deputy or the returning copy will do as the heir. | Reading, and `DEPUTY_STAYS_HEIR` in the model. A change passed on the deputy's word, and the copy was counted, and took over without it. | Every required follower is an heir. Only the deputy is left out, once its copy has caught up. |
| A dropped primary can just forget what waits. | Reading, and `NO_RESUME`. Its successor has stored that change, fails before its log begins, and is relieved. The successor is then the one that has forked. | The changes are kept in memory, and go to the gate again if the copy's mark is still the one that they follow. |
| That is needed only after a drop. | Seed 766 of `TestAnyTwoOfTheCopiesAndTheDeputyServe`: the same after a swap. | Any deposed primary keeps them, until it follows its successor. |
| Its tail can go with those changes. | Five seeds of 15,000. After two reliefs in a row, the log began above the dropped copy's head. | The tail is only cut back, and resumed changes do not count as agreed. |
| A store that refuses a change at the gate can be asked again. | Reading. A full disk would hold the write for ever, and no rule would call that a stall. | `Store.Reserve` sets the space aside as the change is ordered. |
| A change counts as made when the store gets it. | `TestARevertedPrimaryDoesNotOutbidItsSecondary`. A reverted process was not disowned, and emptied its gate as it stopped. | It counts from its reservation. |
| The writers' table can be copied whenever the gate is empty. | Reading: that is an allocation for each write at depth one. | A second table follows the ops that pass. |

## A late heir, beside an idle disk

The rules that drop a slow copy compare it with the primary's own disk. Behind the gate that disk was idle, so two disks that stopped together cost a copy, and so did two that were equally slow.

| try | result |
| --- | --- |
| Have the idle disk sync a write of nothing | **Built, and removed.** It mended hangs and slow syncs. `TestLargeWritesThatAreLateOnEveryDiskCostNoCopy` still lost five copies, since a small write says nothing of a large one. Slow disks also paid twice for each write. |
| **At each tick, ask the heirs to confirm their sessions, and let pass what was sent before that** | Chosen. A secondary takes over only in the process that confirmed, and that stores what it was given first. So both disks work together again after at most 20 ms, and no message is new. A secondary that is full may yet refuse the change, so only its sync counts. |

A change of 64 KiB or more is followed by that question at once. At first it was not, and a lone writer of whole chunks then took over 5 ms for each. Its gateway called it delayed, and cut its seventh MiB into pieces of 64 KiB.
Those went through the store's journal, which a restart replays. That was the prototype's unexplained story with seven rotten blocks for eight.

Asking after every change would overlap all syncs again, for a message each way. That [came later](both-disks-sync-at-once.md), and the costs below are from before it.

## What it costs

These are labs of three servers on four cores of an AMD EPYC, while other cores ran simulations. Old and new ran in turn, with under 2% of the time stolen.

| one unit, through a gateway | before | with the gate |
| --- | --- | --- |
| Median write of 4 KiB at depth 1, three runs | 1.27, 1.86 and 1.79 ms | 1.99, 2.38 and 2.74 ms |
| The same of 1 MiB | 4.2, 5.1 and 3.9 ms | 3.7, 5.3 and 5.9 ms |
| Writes of 4 KiB a second, at depth 128 | 18,300, 12,600 and 16,600 | 16,100, 11,300 and 11,300 |
| 4 KiB at depth 1 on disks whose flush takes 5 ms, two runs | 6.5 and 6.5 ms | 11.6 and 13.7 ms |
| With a flush of 20 ms | 21.9 and 25.0 ms | 41.2 and 41.7 ms |
| With a flush of 60 ms | 61.6 and 65.8 ms | 82.3 and 83.4 ms |

So a small write costs one more flush, or about 20 ms if that is less.

## Checked

| check | result |
| --- | --- |
| `model/deputy.pml` with `GATE`, four epochs | No error in 1.8 million states. Each of five rules, taken out, gives one. |
| `TestAnyTwoOfTheCopiesAndTheDeputyServe` | It plays faults, kills one of the three for good, and requires service. 32,000 seeds pass. It also found that a copy kept no tail between its catch-up point and the news that it counts, and that one which asked for the log too soon never asked again. |

## What remains

- **A primary that crashes while only its dropped copy has a change,** and leads again before that copy can relieve it, gives that head to another change. The copy has then forked. The moment lasts from the drop until the deputy's first sync.
  To store the change before the drop would fork the primary instead, whenever both copies ask at once. To have the restarted primary wait for the dropped copy would stop a unit that can serve. That was our view at the time. It [now waits](a-restarted-primary-meets-its-dropped-copy.md), which proved to be no longer than any other remedy.
- **Three copies have no gate.** A second drop within one write's time of the first can leave a forked copy with a deputy.
  Mending had hidden one common way: a secondary woke with its primary, and took that one's last writes. We first had it refuse changes just after a pause, which did nothing, since the simulator's timers run through one. It had in fact already heard of the drop, so a copy now leaves a primary that its record calls stale.
- **A secondary that stays away through `recover`** still stops its unit on its return, if it has a write that its primary never stored. Its disk cannot tell that from an acknowledged write that the primary lost to a revert. A primary that stays away has no such write, unless that was large or the disks were slow.
- **Copies that differ after a restart** get no deputy, as before. The log approves one disk until the lower has been refilled. One was [tried later](salvaging-a-log.md#a-deputy-for-copies-that-differ-after-a-restart).

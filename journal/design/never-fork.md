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
| A store that refuses a change at the gate can be asked again. | Reading. A full disk would hold the write for ever, and no rule would call that a stall. | `Store.Reserve` sets the space aside as the change is ordered. |
| A change counts as made when the store gets it. | `TestARevertedPrimaryDoesNotOutbidItsSecondary`. A reverted process was not disowned, and emptied its gate as it stopped. | It counts from its reservation. |
| The writers' table can be copied whenever the gate is empty. | Reading: that is an allocation for each write at depth one. | A second table follows the ops that pass. |

## A late heir, beside an idle disk

The rules that drop a slow copy compare it with the primary's own disk. Behind the gate that disk was idle, so two disks that stopped together cost a copy, and so did two that were equally slow.

| try | result |
| --- | --- |
| Have the idle disk sync a write of nothing | **Built, and removed.** It mended hangs and slow syncs. `TestLargeWritesThatAreLateOnEveryDiskCostNoCopy` still lost five copies, since a small write says nothing of a large one. Slow disks also paid twice for each write. |
| **At each tick, ask the heirs to confirm their sessions, and let pass what was sent before that** | Chosen. A secondary takes over only in the process that confirmed, and that stores what it was given first. So both disks work together again after at most 20 ms, and no message is new. A secondary that is full may yet refuse the change, so only its sync counts. |

Sending that confirmation with every change would overlap all syncs again, for a message each way. That is left for the work on speed.

## What it costs

The timings follow.

## Checked

| check | result |
| --- | --- |
| `model/deputy.pml` with `GATE`, four epochs | No error in 1.8 million states. Each of five rules, taken out, gives one. |
| `TestAnyTwoOfTheCopiesAndTheDeputyServe` | It plays faults, kills one of the three for good, and requires service. It also found that a copy kept no tail between its catch-up point and the news that it counts. |

## What remains

- **A primary that crashes while only its dropped copy has a change,** and leads again before that copy can relieve it, gives that head to another change. The copy has then forked. The moment lasts from the drop until the deputy's first sync.
  To store the change before the drop would fork the primary instead, whenever both copies ask at once. To have the restarted primary wait for the dropped copy would stop a unit that can serve. It is a known issue, and `SEE_CRASH_FORK` in the model.
- **Three copies have no gate.** A second drop within one write's time of the first can leave a forked copy with a deputy.
- **Copies that differ after a restart** get no deputy, as before. The log approves one disk until the lower has been refilled.

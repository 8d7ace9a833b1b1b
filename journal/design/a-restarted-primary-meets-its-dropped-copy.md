# A restarted primary meets its dropped copy

**The problem.** [The gate](never-fork.md) keeps a primary's disk a prefix of its heir's. So the heir may have a change that the primary has only in memory.
If the primary drops that copy, crashes before the deputy has the change, and leads again, it gives that head to another change. The copy has forked, the log is of no use to it, and the loss of the primary's disk loses every write since.
The same happens during a catch-up, when the copy gets changes beside the deputy. There is a mirror image too: a secondary takes over with a change that the old primary never stored, and crashes. Its log then begins above that copy's head.
The seeded test of any two servers had an excuse for all three, and the model a flag.

## Options

With two disks, whichever stores first can be ahead, and either may be the one that goes on. So the changes in flight must reach a third place before the drop counts, or else the survivor must ask.

| option | result |
| --- | --- |
| The primary stores its gate before it asks for the drop | Rejected on paper. If the link between the copies is cut, both ask, and the loser has forked with no crash at all. |
| The secondary holds changes in memory until the primary has stored them | Rejected on paper. It moves the fork to the secondary's crash, and adds a message to each write. |
| The primary sends its tail to the deputy, or to a file of its own, and only then asks | Designed, and not built. A request can commit at any time in its epoch, so each later change would have to go the same way until the answer came. A secondary that asks would have to stop following. And under overload, when quick drops are refused every 4 ms, each refusal would send MiBs. |
| A restarted primary always dismisses a deputy whose log has not begun | Rejected. It only calls the loss an approval. |
| A returning copy gets a change only once the deputy has it | Rejected on paper. A paused deputy would then hold up the return that makes it needless. |
| **A restarted primary waits for the copy, at just those times** | Chosen. |

We had rejected waiting once, because it stops a unit that could serve. But a primary that restarts a moment *before* the drop waits for its partner too.
Sending the tail first would put the drop off by the deputy's round trip, and waiting puts the drop's effect off by the deputy's first sync. So the time in which a crash means a wait is about the same, and only one of the two costs anything when nothing crashes.
The invariant now begins when the log does. The price is real: two faults within those few ms, the copy's loss for good and the primary's crash, need `node disk-lost`, which loses nothing. A catch-up lengthens that time by as long as it lasts.

## The rule

`replica/meeting.go` has it, from level 9. The log shows whether it has begun. For a return, the primary lists the copy as a pending replica on its own disk, as it soon would in any case. That costs one sync for each return.
The listing goes ahead of the gate, since a late deputy may be holding that shut. Its withdrawal is an ordinary change, and so follows all that the copy may have into the log.

The meeting is a request for a page, as to a deputy, which the copy answers from its tail. We first meant to have the copy relieve the primary instead. That needs a leader and the deputy, and a restarted copy cannot.

## What we had wrong

| guess | what showed it | the rule now |
| --- | --- | --- |
| Equal heads are enough. | A transcript, in which the deputy was dismissed. Its log had begun below both heads, and the restarted primary had no tail to bring it level. | The primary also fetches the changes between the log's end and its own head. |
| The log begins within a few ms. | A story in which a primary was stopped cleanly 20 ms after it had dropped an idle unit's copy, and then waited for ever. Idle units take turns to open their logs, and a server that stops drops absent partners as its last act. | A primary with nothing at its gate or in its tail notes that on its own disk, by listing itself. That needs no new format. A server that stops first lets its other logs begin. |
| A return can wait while a withdrawal is at the gate. | Reading. A second hiccup puts one there, and a late deputy keeps it there. | The listing is written into the ops that wait, and into those that a restarted primary takes from the log. |

## Checked

| check | result |
| --- | --- |
| `model/deputy.pml` with `GATE`, with no flag for this fork | No error. Each of five new rules, taken out, gives one. The model's logs reach back to the start, so only the transcripts have the mirror image. |
| `TestAnyTwoOfTheCopiesAndTheDeputyServe` | The excuse for the loss is gone. A unit that waits in this way must serve every write once the copy is declared lost. 24,000 seeds found [one other bug](../bugs/copies/a-successors-receipt-stopped-a-sound-copy.md). |

## What remains

- If both copies have restarted and they differ, neither has a tail. The deputy is dismissed before anything is answered, and the lower copy is refilled. So it is if the dropped copy has restarted and is down again, though the two may be equal.
- The holder of a [deferred drop](deferred-drops.md) does not wait for a server that is down. That copy can have forked only if it had returned, and got a first write, in the moment before the waiver reached the log. This is known only from reading.
- With three copies, the last to be dropped may be ahead of the one that is left, with no crash. Only waiting for it would help, and a unit of three is to serve through two faults. A move's end has three copies for a moment, and one seed in 8,000 forked there. Such a copy now [salvages the log](salvaging-a-log.md).

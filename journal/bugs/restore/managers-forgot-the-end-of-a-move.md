# Managers that forgot the end of a move let the old copies serve

**Fixed, for moves and rejoins alike.** `TestManagersThatForgetTheEndOfAMoveLoseNoWrite` read old data, after a drain of one of two copies and after a move that adds a third.

1. A unit on A and B is moving to C. The managers' disks are copied.
2. The log ends the move. A and B lose power before either has saved a catalog with that epoch.
3. C is approved alone, and acknowledges a write.
4. The power fails. The managers return on those copies, and C stays away.

The log has A and B current and hears both, so they served old data. `Unheard` held back only the drop of a *current* copy, and to this log C is a target.
When C returns the managers stop, and a restore brings its write back. Whatever A and B took meanwhile is then another history.

It was found by asking what else than [a third current copy](../../design/three-copies-after-a-power-cut.md) could have gone on alone in a lost end of the log.
It needs every other server to have forgotten too. With six servers the managers stopped. They also stopped if their disks were from before the move, which A and B had saved.

No copy is put back, so no limit of the fault model covers it. [A restore](unsaved-move-to-a-gone-server.md) already waits in the same history.

`TestManagersThatForgetARejoinLoseNoWrite` has the same history on two servers, with a stale copy in the target's place.

| option | why not, or why |
| --- | --- |
| After a gap, hold every unit whose target or stale copy is unheard | A power cut would stop every unit of a server that has long been dead, until `disk-lost`. |
| Hold the units whose running move's target is unheard | The first fix (7320e252), now deleted. It missed rejoins: the log cannot tell a stale copy that is being filled from a dead one. It held a unit at any stage of a move, so a running primary needed an exception, and that hid the wait from `status`. |
| The log notes that a resync has begun | Two more commits for a resync that fails, none could start without a leader, and it keeps that exception. Not built. |
| A copy that was just counted may not go on alone until the old ones have saved that epoch | It needs no wait after a gap. But a primary that dies just then stops a unit that the log calls whole, with no disk put back. Not built. |
| **Every current copy stores the learner's name before the log is asked to count it** | It holds a unit only if a request may have been made, and needs no exception. |

## The rule

The primary *nominates* a learner with a change of no data in the unit's order, and asks the log once every required copy has synced that.
A gap marks every server `MayBeAhead`, until it is heard, declared lost or removed, or a restore ends. No copy serves, orders anything or asks for a drop
while a nominee is so marked, unless that nominee's consent is needed anyway. Accepting a copy ends the wait for that unit. `replica/nominees.go` has the argument.

| case | what happens |
| --- | --- |
| The managers' disks are from before the resync began | The name holds all the same. If they lack the unit's epoch too, the nomination has put it in the old copies' heads, and they are kept out. |
| The secondary leads afterwards | It has the name too. |
| The learner dies for good during the request | With no gap, the primary renews the epoch, lets it go, and withdraws the name. A later power cut does not wait for it. |
| Its disk was declared lost before the gap | It is waited for: such a disk may rejoin. `disk-lost` can be given again. |
| `node remove` of an unheard server | It asks first while any unit waits or is unavailable. Only the copies know their nominees, and they may be down, so the question cannot be narrower. |
| The managers are restored without the nominee | The unit waits for `accept-loss`. Each catalog names the nominees that its copies await. |
| The nominee returns on an empty disk | It counts as heard, and the old copies serve, just as when a current partner does. Every disk that knew of the write is then put back or erased, which is a limit of the fault model. If the right disk returns, the managers stop, and a restore brings the write back. |
| Released data | It has no nominees, so [all its learners count](old-releases-learners-were-not-awaited.md). |

**Cost.** One more sync on each copy for each rejoin or move, beside the confirmation that the request already waited for, and one when that copy is next dropped.
After a gap, each batch of servers that are heard takes an epoch. A power cut that kills a half-filled target needs no operator now; under the first fix it did.

## Wrong turns

- The name was at first withdrawn as soon as the copy was counted. That is a further sync, and put the new epoch in a head before the catalog had the proof of it.
  The moves' test then sometimes found an old copy absent, as one that is kept out is, or the managers stopped. A current copy's name has no effect, so it is now left.
- The first plan had a waiting primary stop leading, as the first fix did. But a gap no longer changes the unit's epoch, so a request for a *second* learner
  could still commit after the primary had forgotten it. It now leads on, with too little consent to answer.
- The model's first search failed: it let a waiting primary acknowledge a write that was already in flight. The code did not. That is now the planted fault `ACK_HELD`, and the transcript `nominees`.
- **A restore at first ended the wait.** It clears every mark, and doubted a unit only if some record still named a server that is gone. But a move can be called off while its unit waits, and the managers pause it by themselves.
  After `finish-restore --gone`, the old copies then served old data with no `accept-loss`, in four of four kinds of move (`TestARestoreWithoutAnAwaitedNomineeServesNothing`).
  Keeping the mark through the restore was rejected: the gone server may be in no backup, or run on an empty disk and be heard at once.
- The moves' test failed in 4 of 400 runs. It asked the managers whether the move had ended, and that round trip could outlast an old copy's save of its catalog.
  That copy then rightly stopped the managers. A gateway that had joined by then refused the client, and one that had not never listened, which had looked like a second fault.
  The test now looks into the managers' state more often than a sync can end.

## Checks

`unit.pml` with `REWIND` and one write finds no error in four epochs with a restart (7.9 million states), or five without (16.9 million). With two writes it was stopped unfinished.
Without nominees it finds a stale answer in 56,000 states. Five epochs are too few to show that a secondary needs the name; `sim/three/nominees_test.go` does.
`copies.pml` has no log that is put back.

Seven ways to be counted were crossed with twelve sequels in the simulation. The ways included a third copy's rejoin, two learners at once and the drain of one of three.
The sequels included a second power cut, a long wait, `node remove` at once or after the move was called off, `disk-lost` of an old copy, and restores from three ages. Only the restore and the empty disk above gave old data.
On real processes the history needs no quick stop: a folder named `catalog.tmp` keeps the old copies from saving the move's end.
There the unit waited, the nominee's return and a restore brought its write back, and the restore with `--gone` served old data before its fix and none after.

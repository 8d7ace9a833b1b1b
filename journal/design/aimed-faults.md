# Aiming random faults at operations

## The problem

Independent testers (models) found many losses in c42e6f0d, nearly all by reading the code and then aiming one fault at one operation.
Their record of 3.6 million requests under random faults showed none of them, and neither had `TestSeeds`.
Its faults come at random times, and a merge's step takes milliseconds. It has no rollback, clone, rot or pair of old disks. And its clients never rest, so their writes raise the floors that a snapshot forgot to.

## What was built

`sim/aimed` plays rounds on one family of volumes. Each draws a condition, an operation and a fault: [the test beds' page](../../internal/testbed/README.md#aimed-faults) lists them.

| question | options | choice |
| --- | --- | --- |
| Where | More kinds of fault in `chaos`, or runs of their own | Their own. New draws would change every existing seed, and the history checker knows no rollback or accepted loss. |
| When to fire | After a random delay, at hooks in the product, or at the n-th change of one node's disk | The disk. It needs nothing of the product, and finds a merge that begins a second after its command. |
| What is right | A history, or the set of writes that each block may hold | Sets. One client writes to a block at a time. A failed write adds to the set, a read narrows it, and an accepted loss widens it to the round's past. |
| "No block is lost while some disk has it" | Search the disks after an `EIO`, or know which disks were harmed | Know. A search would also find freed slots and old journals. Blocks go bad on one server in a round, so only a disk that is taken excuses their loss. |
| A server's memory | The heap's figures, or a walk from the server's value | The walk, since all nodes share one heap. It leaves out the links, and what only a goroutine, a closure, a channel or an atomic pointer holds. So it sees a server at rest, and no peak. |

## What it finds

Three fixes were taken out, one at a time, by disabling their checks. Each seed played four rounds.

| fix taken out | `-aim` | seeds that failed | how |
| --- | --- | --- | --- |
| A hole proves no block, and a bad block is sought in every layer | `missing/merge/cut$` | 1 of 12: seed 2 | An acknowledged block read as zeros. |
| A snapshot and a rollback raise the floor | `whole/(snapshot\|rollback)/put-back-pair` | 6 of 6 | Five lost a snapshot, and one read a write that a rollback had destroyed. |
| The same | `whole/rollback/put-back-pair` | 2 of 6 | A rollback was undone. |
| A gateway that is behind its client serves nothing | `whole/rollback/island` | 3 of 9 | A new `attach` read the data from before the rollback. |
| The same | `whole/(rollback/island\|accept/crash-leader)` | 4 of 6 | Wrong answers after an accepted loss |

CI plays seeds 1 and 2 of the first, second and last of these, which catch all three. With the fixes out, runs without `-aim` were not tried: one round in 275 is `missing/merge/cut`, so they would need thousands of seeds for the first.
On real processes, `outside`'s `rollback-and-old-disks` finds the second in c42e6f0d.

On the code as it was, it found [room that a power loss brought back](../bugs/store/a-power-loss-brought-back-freed-room.md), and no lost write or wrong answer in about 250 seeds.

## What failed

- **The first aim missed.** It drew n up to 128 on any of three disks. A deletion makes about six changes on the leader's, so many faults came before the merge or after it, and 72 rounds of `missing/merge/cut` found nothing with the fix out.
  Each operation now says how many changes it makes, a fault of one copy strikes the server that is watched, and some volumes have 384 chunks.
- **False alarms, all of the model.** `use-aside` also offers copies that left their unit rounds ago. An island goes on serving a client from before an accepted loss, as the command says. Two islands can take both gateways.
- **One allowance of 16 MiB for the whole disk** failed on journals that had grown as they should, and was too wide to show the leak. The data files now have their own.
- **Moving a trimmed clone of 256 GiB** took 22 s of CPU time, so that test only trims and rolls back.

## What it cannot see

Once a unit is `Incomplete`, any of its blocks may give `EIO` until it is written, and so may its earlier snapshots. So the runs do not notice an acceptance that gives up more than it must.
After a run's first loss they no longer compare copies byte for byte, or require commands to succeed and deletions to end.

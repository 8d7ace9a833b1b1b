# Clones and rollback

**The problem.** A [snapshot](snapshots.md) could only be read. To get a 2 TB master back after ransomware meant copying all of it, and needed as much room again.

## A clone

A clone is a volume with its parent's layout, on servers of its own. Its units know only how far the parent reaches. A read's reply names the blocks that no layer covers,
and the gateway that routed it reads those from the parent's snapshot. An `attach` never does, so it needs no access to the parent.

| question | chosen | passed over, and not built |
| --- | --- | --- |
| Who reads the parent? | The gateway. It has every route, and hedges and detours work unchanged. | The clone's primary. It knows only its own units, and each byte would cross two more ports. |
| Does a read copy? | No. | Filling a chunk at its first read needs only one mechanism. But viewing a clone would double the master, and a read could fail for lack of room. |
| How does a reply say so? | By a body of another length than the read's. Whoever does not expect that gives `EIO`. | A flag, which hedges, confirmations and forwarding would each have to pass on. To forget it would give zeros. |
| What does flattening change in a unit? | Nothing but its blocks. Layer 0 covers them all, holes too, and its trims go on leaving zeroed blocks. | A mark that ends the inheritance. A restore or an accepted loss could part the mark from the blocks, and trimmed data would come back. |

The last choice makes a late `Fill`, and a parent that a restore brings back, harmless. An old copy that is accepted after a flattening gives `EIO` where it inherited.
Its price is an entry for each empty MiB. That was about 112 bytes of RAM, and a weekly `fstrim` would have made them all. A chunk that is only zeroed now needs no masks, so it takes the 16 bytes of a stored one.

A write to part of an inherited block is refused. The gateway fills that block, and repeats the write under the same number.

Flattening has no state in the log. Each call has gateways copy for two seconds, and the command repeats it. A new leader begins again, and skips what is covered.

## A rollback

The plan had two entries: close the volume, have the leader call each unit, and open it again. That needs a closed state, a loop in the leader, and a rule for each way of interrupting it.

Instead **one entry puts the rollback in every unit's record**, and a primary whose table lags its record serves nothing until it has emptied the layers. A request names the last rollback that its gateway knows,
so a copy that has not heard refuses it. A crash, a failover and an accepted old copy all need no case of their own. The same step gives a clone's units their table.

The danger is the reverse one: a record that destroys data whenever it is seen. So a restore never finishes a rollback that only the disks show, and a second restore
takes one that the first missed only if no copy has moved since. Otherwise it closes the volume, and says why. [Later fixes](../bugs/copies/flattening-and-rollback.md) went further.

## Speed

One lab on six busy Xeon cores, with 1 GiB of data in 100 GiB. The reads are fio's at depth 8, in three alternate runs.

| | the snapshot | its clone, with nothing written |
| --- | --- | --- |
| 4 KiB reads, thousands a second | 20.4, 27.3, 28.3 | 11.9, 13.1, 12.4 |
| 1 MiB reads a second | 1,372, 1,642, 1,603 | 1,106, 1,472, 1,348 |

So an inherited small read cost two, and [now costs 1.5 at any depth](deep-clones.md). In single runs, cloning took 35 ms, mapping the clone 58 ms, flattening it 2.5 s, and rolling back 500 MiB of overwrites 75 ms.

## Tests

`TestEveryMemberOfAFamilyReadsRightly` snapshots, clones, grows, flattens and rolls back at random while servers crash, and compares every export with an image. 50 seeds passed.
Of seven planted bugs the simulation caught five. A repair that fills a hole now has a test in the store. The seventh let requests in during a rollback, and they still waited for its hold.
There is no Promela model of either.

## What is left

- Flattening has 8 MiB under way, and does not go through the [scheduler](overload.md).
- A resync of a flattened clone sends a message for each empty MiB.
- A clone whose description is lost from every catalog cannot be joined to its parent again. It gives `EIO` for what it inherited.

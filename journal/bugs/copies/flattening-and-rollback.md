# Flattening and rollback could lose data

These were found before [clones and rollback](../../design/clones-and-rollback.md) were released. Each has a test in `sim/snapshots/clone_faults_test.go` that failed first.

## A fenced gateway skipped whole units

**How we knew.** Five clients wrote parts of the same blocks of a clone while it was flattened, under one fault after another. With one gateway cut from all servers,
the command succeeded, and five of eight units gave `EIO` from then on. The parent could have been deleted.

**The cause.** A fenced gateway sends its pieces through another. That one completed the map of layer 0 as it would a client's, and cleared `Inherited`.
The flag that forbade this was not in the message. So nothing seemed left to copy. The first guess, a merge that raced the fills, was wrong: the bad blocks were whole units.

**The fix.** No gateway completes a map of layer 0. And the leader no longer takes a gateway's word: the unit's primary says how far it has stopped inheriting.

## A restore finished a rollback over later writes

Only a backup of the managers knew a rollback. The cluster went on from an earlier backup, was written to, and lost its catalogs. Restoring the later backup then rolled the volume back, and said nothing.

Comparing the copies' epochs with the rollback's would not do, since two histories skip epochs at random. So **a restore finishes no rollback**: if a unit's newest copy has not carried it out,
the record loses it, and the volume is closed. The price is two commands, if a restore follows a power cut in the midst of a rollback.

## Four commands spoiled a last copy

| what happened | the rule now |
| --- | --- |
| After a rollback, `use-aside` promised a copy as it was, and then emptied its layers. | No rollback while a copy is set aside. |
| After a flattening, a copy that was set aside gave `EIO` for all that it inherited. | Nor does a flattening end. |
| A clone was freed with its new data on one copy. When that died, the parent was whole but no use. | It ends only with two current copies. |
| `discard-aside` gave up the only copy of a snapshot that had a clone, and named no clone. | A clone guards its snapshot as a lock does there, and each risk names the clones. |

## What is left

- While a parent's unit is unavailable or lost, `status` counts that against the parent alone, though its clones fail too.
- A flattened clone of an almost empty 2 TiB took 1.9 s, and about 40 MB on each of three servers. After a disk was wiped, no unit had its second copy back within 20 s, and all had within four minutes.

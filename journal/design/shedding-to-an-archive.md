# Shedding blocks to an archive: the model

**Not built.** An [archive](archives.md) saves space only when a volume's units drop the blocks that it has. That destroys data on purpose, so its rules were modelled first, in `model/shed.pml`.

## The rules

A unit names the archive as its **base**, and reads the holes of its layer 0 from it, as a clone reads its parent. `Shed` makes such a hole, and `Fill` ends one.
No step changes what a read returns, so any may stop, repeat or come late. Each rule was taken out in turn, and the search then found an error.

| rule | the defect that takes it out |
| --- | --- |
| A base is taken, and blocks are shed, only while the snapshot's layer lies directly on layer 0 | `NO_DIRECT` |
| And not while that layer merges | `NO_MERGING` |
| A reply names the base that its holes belong to | `UNNAMED_REPLY` |
| A `Fill` names its base, and another refuses it | `UNNAMED_FILL` |
| So does a `Shed` | `UNNAMED_SHED` |
| A flattening first closes shedding, for good | `NO_CLOSE` |
| The table keeps the highest archive that it has taken or refused | `NO_HIGHEST` |
| An archive goes only when the unit never will name it | `ABSENT_IS_FREE` |
| Above a base, a trim or a merge leaves zeros, and no hole | `TRIM_TO_HOLE` |

| blocks | states | time | errors |
| --- | --- | --- | --- |
| 1, as in CI | 389,943 | 2.6 s | 0 |
| 2 | 4,677,596 | 57 s | 0 |

## What it leaves out

It has one copy of the unit. These are argued, and need a model or aimed faults before any block is dropped:

- `Shed` must wait while a unit is degraded. That covers stale copies and deputies.
- An operator may accept an old copy that still has holes. A late call that takes its base away would make them read as zeros, so that call must name the unit's epoch.
- A set with [one block that cannot be decoded](archives.md#not-done) must still be repairable.

# A second accepted loss took snapshots that were whole

These were found by reading, before snapshots were released, and then staged in `sim/snapshots/losses_test.go`.

## The loss

A unit whose accepted copy was empty or half filled is `Incomplete` for good. It served no snapshot from before `Accepted`, and every later
`accept-loss` or `use-aside` moves that epoch. So a snapshot taken in between gave `EIO` from then on, even if it was locked, and though the copy had all of it.

| option | for and against |
| --- | --- |
| A learner marks its layer table as unfinished, until the seal | Exact, and it travels with the data. But every way in which a copy loses its head must set the mark, and one that is missed serves wrong bytes. Not built. |
| **The record keeps `LostAt`, as it keeps `InUse`** | Asides and catalogs must carry it too. Where it is missing, the result is `EIO`. |

It is still missing for a copy whose history the log cannot vouch for: one on a disk that was put back, or that the managers could not account for.
The test is `TestASecondAcceptedLossKeepsTheSnapshotsThatItsCopyHas`.

## Two faults of locks

- `use-aside` went back to a half-filled copy under a lock. The guard looked at the copy's newest snapshot, and a learner gets the table first.
  It now asks what the unit would serve (`TestALockRefusesToGoBackToAHalfFilledCopy`).
- `discard-aside` was refused even if the accepted copy had the locked snapshot. On a lab, a dead server could then not be removed until the lock ended,
  which may take ten years. The leader now asks the primaries, and the command names the snapshots that they have whole. The log already refuses a discard that an
  acceptance has overtaken (`TestALockKeepsNoCopyAsideThatItsSnapshotDoesNotNeed`).

## What is left

A `recovered-ID` snapshot has its volume's present size. Units that the volume gained later count as lost, since nothing tells them from units that did lose it.
Storing the size in the layer table would mend that.

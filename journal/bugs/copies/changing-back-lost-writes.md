# The runbook's way to change back after a comparison lost writes

An independent tester (a model) followed it with two servers' copies set aside. It said to run each `use-aside` that `status` names, which also took the second server's
units back to older data.

## Cause

Nothing told the copies that had just served from those that were set aside earlier, and the command could select only by server and volume.

## Fix

`use-aside` prints the commands that undo it, with the new flag `--units`. The runbook says to run those and no others.

Once both live copies were set aside, the same commands without `--units` also took each server's second copies, and turned units that had already changed back to the old data.
The record now marks such copies, and `use-aside` leaves them out while the server has others.

## Test

`TestUseAsidePrintsTheCommandsThatUndoIt`, on real processes. It has one server's copies set aside; the tester's script has two.
`TestUseAsideTakesSecondCopiesOnlyIfThereAreNoOthers` covers the choice; only the script covers its marks from end to end.

## Cost

A flag, and the fields `primary` and `second` in a risk, and one in a unit's record.

## What failed, and what is left

`status` still worded all set-aside copies alike. That was [mended later](../operators/status-had-no-way-back.md).

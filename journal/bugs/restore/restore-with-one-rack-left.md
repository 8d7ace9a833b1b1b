# A restore could not finish with one rack left

An independent tester (a model) lost one of two racks with most of the managers. `finish-restore` wanted a second rack, and no server could join until it had finished.

## Cause

Empty disks belong to no cluster, so their inventories were dropped before racks were counted.

## Fix

A server with no cluster, no data and no catalog is recorded as present. If the log knew its name, its old disk is still awaited until `--gone` names it, and `status`
says so.

## Test

`TestEmptyServersGiveARestoreItsSecondRack`.

## Cost

None.

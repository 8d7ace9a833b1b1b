# A rack's approval outlived the removal of its servers

An independent tester (a model) suspected it by reading: the next fault there would move units with no cooldown or brake.

## Cause

`node remove` drops verdicts, but only their lifting ended an approval.

## Fix

Both do.

## Test

`TestARacksApprovalEndsWhenItsLastTroubledServerIsRemoved`.

## Cost

None.

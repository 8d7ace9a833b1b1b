# A restore undid an operator's last choice of copy

An independent tester (a model) suspected one form by reading, and the other came up in mending it. Tests of the state machine showed both.

## Cause

A secondary that had yet to be refilled from an accepted copy still had the higher head, and won. And a copy that an operator had just gone back to was still set aside in
its catalog, though it had been written since.

## Fix

A stale copy from before the acceptance that is ahead of a current one is set aside. A set-aside copy whose head is later than its record counts as accepted.

## Test

`TestARestoreDoesNotUndoAnAcceptance`, `TestARestoreServesASetAsideCopyThatWasWrittenSince`.

## Cost

None.

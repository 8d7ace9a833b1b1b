# A restore dropped one of two diverged copies in one rack

A design review (by a model, by reading) found it, and a test of the state machine showed it.

## Cause

The restore placed two copies in different racks, and left every other out of the record.

## Fix

Every copy with data that is not placed is set aside.

## Test

`TestARestoreKeepsBothDivergedCopiesOfOneRack`.

## Cost

The targets of unfinished moves are set aside too, and take room until they are discarded.

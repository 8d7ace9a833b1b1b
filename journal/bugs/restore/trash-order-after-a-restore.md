# A restore put the trash in the order of its IDs

An independent tester (a model) suspected by reading that `undelete` could then bring back the wrong namesake. A test of the state machine showed it.

## Cause

A catalog said only that a volume was in the trash.

## Fix

It has the deletion's epoch and time.

## Test

`TestARestoreKeepsTheOrderOfTheTrash`.

## Cost

Two fields in the catalog.

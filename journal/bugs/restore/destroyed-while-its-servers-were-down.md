# A restore revived a volume whose servers were down at its deletion

An independent tester (a model) suspected it by reading, and the simulation showed it.

## Cause

Every server hears of a deletion, but only those that held the volume saved their catalogs for it.

## Fix

Every server saves.

## Test

`TestAVolumeDestroyedWhileAllItsServersWereDownIsNotServedAgain`.

## Cost

One save on each server for a destruction, at most five a second. Not measured.

# `accept-loss` and `disk-lost` could not be run for a large volume

An independent tester (a model) lost the only copies of a volume of 119,210 units. Each command ended in "request body too large".

## Cause

It sent every risk back with its sentence.

## Fix

It sends each unit, its epoch and a checksum of the sentence, and a call may have 32 MiB. `disk-lost` no longer searches the list for each unit.

## Test

`TestConsentForEveryUnitOfAClusterFitsInOneCall`.

## Cost

The field `digest` in a risk.

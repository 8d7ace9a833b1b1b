# `volume recover` gave zeros for units that only a given-up server had

Two independent testers (models) suspected it by reading, and a test of the state machine showed it.

## Cause

Units past the last one found were made new.

## Fix

If the restore did not see every disk, they wait for an operator.

## Test

`TestRecoveredUnitsThatOnlyAGoneServerMayHaveAreNotZeros`.

## Cost

Those units need `accept-loss`.

# A server that had long been dead held back its neighbour's rebuild

An independent tester (a model) suspected it by reading, and the policy's model showed it.

## Cause

The brake took the last other server's death for the failure of a whole rack.

## Fix

A failed server that has no copies is not counted in its rack.

## Test

`TestAServerThatDiedLongAgoDoesNotHoldBackItsNeighboursRebuild`.

## Cost

None.

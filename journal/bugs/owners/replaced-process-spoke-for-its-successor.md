# A replaced gateway's writers and reports counted as its successor's

A design review (by a model, by reading) found it.

## Cause

The leader knew a caller only by its name.

## Fix

A gateway names its own process in each writer, and a report's applied epoch counts only for the process that made it. A replaced server's floors still count, since they
are writes that it acknowledged.

## Test

`TestAReplacedGatewaysWritersAreNotTakenForItsSuccessors`, `TestAReplacedProcessDoesNotAcknowledgeForItsSuccessor`.

## Cost

None.

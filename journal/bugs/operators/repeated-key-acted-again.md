# A repeated idempotency key acted again

Independent testers (models) repeated `remove-manager` after the manager had been added again, and it was removed again. A repeated `delete-volume` was refused for a
later namesake's clients. With its arguments in another order, it destroyed that namesake.

## Cause

Changes of membership carry no call's ID. Checks at the gateways came before the log's. And the ID was a hash of the body's bytes.

## Fix

An empty command with the ID follows each change of membership. A call that the log has had skips the checks. The hash is of the decoded arguments.

## Test

`TestARepeatedRemovalLeavesAManagerThatWasAddedAgain`, `TestARepeatedDeletionGetsItsFirstOutcome`, `TestARepeatMayWordItsArgumentsInAnotherWay`.

## Cost

A leader that removes itself may answer 503, and the repeat then succeeds.

## What failed, and what is left

A refusal that never reached the log is not remembered, so its repeat is judged afresh.

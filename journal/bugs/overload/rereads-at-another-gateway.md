# Reads of another gateway's stalled write held up the unit's other reads

An independent tester (a model) paused a secondary under a write. Behind 300 reads of that block at another gateway, a read of a different block waited for the failover.

## Cause

A gateway knew a re-read only by its own writes. Others filled their flow and the scheduler's window.

## Fix

While one copy is silent, a read that the primary has kept for 70 ms, or that the secondary has refused four times, is taken for a re-read. It gives its turn back, and is parked if its flow is half full. Its range marks later reads.
A forwarded one goes back to its sender with `AwaitsCopy`, but only after half a second's silence, since an `attach` changes gateways for that.

The suggested fix was to have the secondary say why it refuses. But in the tester's case the secondary is the one that is paused.

## Tests

`TestRereadsAtAnotherGatewayHoldUpNoOtherRead`: one block or many, either copy paused, at a gateway and through `attach`. Without the fix the read takes over 4 s.
Its first form with a paused primary passed on the old code too, since the write never reached the secondary.

## Cost

A read that is only slow can be taken for a re-read while a copy is silent. It then goes on in half of its flow.

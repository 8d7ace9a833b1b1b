# A replica's answers left during its panic

A design review (by a model, by reading) found it. Nobody made a replica panic on real processes.

## Cause

`unit.unlock` carries out the replica's queued outputs, and was often deferred.

## Fix

If it runs during a panic it carries out nothing, and leaves the unit locked until the process has ended. The one deferred call that took that lock is no longer deferred.

## Test

`TestAReplicaThatPanicsIsNeverHeardAgain`.

## Cost

One call of `recover` for each event. Not measured.

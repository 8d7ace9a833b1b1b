# Idle units needed the managers for a minute

**Found by** independent testers (models), on real processes. It was a stated price of [holding idle units](../../design/idle-units-do-not-fail-over.md), and P4 had been given an exception for it.

**How it showed.** Ten seconds after a server died, a pause of the managers stalled a connected client for the whole pause of 8 s. If instead the other server crashed and restarted, its idle units gave `EIO` until the first returned.
The second also struck a cluster of 200 units with 16 gateways, which was meant to hold nothing.

**Cause.** An idle unit asked the log only once a client came, or after 30 to 60 s. And the estimate of the cluster's size multiplied a server's copies by all nodes, gateways included.

**Fix.** The log grants a pair's idle units [deferred drops](../../design/deferred-drops.md) as soon as it has the server down. The estimate counts servers. The exception has left P4.

**Test.** `TestIdleUnitsAreServedWithoutManagersSoonAfterAServerIsLost`, which was marked as a known bug, and `TestAnIdleUnitIsServedAfterItsHolderCrashes`.
In the testers' scripts the longest write and read took 0.19 s in place of 8.16, and no unit of 200 failed in place of 67.

**Cost.** Two log entries for each pair, and new fields at level 9. The log hears of a unit's failover about 20 ms after its first write, and no longer before it. So one older story now waits for that before it counts the degraded units.

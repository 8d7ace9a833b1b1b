# A move began where the unit's snapshots did not fit

**Found by** a developer (a model), in the simulation of [a related bug](a-deletion-and-a-rebuild-wait-for-each-other.md). It was not tried on real processes.

**How it showed.** A unit of 16 MiB had 16 more in a snapshot. Its rebuild began on a server with 30 MiB free, took 24, and stood still.

**Cause.** Until a unit is measured, the leader goes by the most that it could hold. That left out snapshots.

**Fix.** Each listed snapshot counts as another whole unit until then.

**Tests.** `TestNoRebuildBeginsWhereAUnitFitsOnlyWithoutItsSnapshot` fails without the fix.
The related bug's test no longer fills its target, so `TestADeletionLetsARebuildGoOnThatHasFilledItsTarget` takes the room away during the move.

**Cost.** More moves of units with snapshots wait for a server to say their size.

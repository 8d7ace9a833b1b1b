# Paused managers cost a quiet fleet up to 200 ms

**Found by** the design that caused it, which [named this price](../../design/a-fleet-that-kept-its-managers-late.md#the-rule).

**How it showed.** Among 126 simulated nodes, a write took 54 ms as all managers paused. Among 500 it would take 200.

**Cause.** Every node waited at least 0.2 ms for each node in the fleet, however promptly the managers had been answering.

**Fix.** The patience [follows the measured round trips](../../design/patience-follows-round-trips.md), and the fleet's size only multiplies those. A fleet whose round trips are 5 ms or more still waits as long as before.

**Test.** `TestPausedManagersCostAFleetUnderAFrame`, which had been marked as a known bug.

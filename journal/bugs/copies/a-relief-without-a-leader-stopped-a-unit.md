# A relief without a leader stopped a unit

**Found by** a model, in `attach-changes-gateways` on [labs with planted hiccups](../operators/tests-that-assumed-no-hiccup.md). The cause was traced in a simulation, not in that lab.

**How it showed.** The managers were killed while a dropped copy was returning. Its unit gave `EIO` until they were back, though all three servers ran. That breaks P4.

**Cause.** The primary had asked the log to count the returning copy. That request may yet commit, so the primary needs that copy for every write, or a leader.
Then the primary had a hiccup. The returning copy began a relief, and its first step, taking the deputy's log, ends its session.
Only the second step, which shuts the primary out, waited for a leader.

**Fix.** A copy that is in a session of the present epoch takes the first step only if it hears a leader, too.

**Test.** `TestAPrimarysHiccupStopsNoUnitWhoseManagersDiedAsItsCopyReturned`.

**Cost.** The question to the leader moves from before the second step to before the first. A log that takes over 250 ms to read needs both.

**What remains.** If the managers die after a relief has ended that session or shut the primary out, and before it commits, the unit still waits for them.
The request may commit at any time, so the primary cannot go on. `TestAPrimaryGoesOnIfTheManagersDieDuringANeedlessRelief` shows the second case.

**A wrong guess.** We first blamed that window. But the stop was as frequent when the hiccups began 600 ms after the managers' death.

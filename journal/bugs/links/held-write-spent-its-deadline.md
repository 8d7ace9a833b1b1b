# A write that was held for the log spent its deadline

**Found by** a developer (a model), from a lead of an independent tester (a model). No release had it.

**How it showed.** The managers' disks were full, and a gateway was then cut off for 11.5 s, with the default deadline of 15 s. A write got `EIO`.
In the same script the last release served every write. That was one run of each, on real processes.
The tester also saw writers stall for 45% of the time when the managers' syncs took 0.45 s.

**Cause.** Servers [held back acknowledgements](../copies/log-fell-behind-the-writes.md) for up to 8 s while the log was behind. The gateway counted that time towards the write's deadline, which left less for a real outage.

**Fix.** The hold is undone, with its call to the leader. The script then served every write.
What it narrowed takes every copy put back and every gateway restarted. What it broke takes two ordinary faults.

**Tests.** `TestASlowLogSpendsNoWritesDeadline` in `sim` gets `EIO` with the hold. `TestNoWriteWaitsForALogThatIsBehind` checks that nothing is held.

**Cost.** Nothing bounded the writes that a slow log lacks, until they were [bounded again](../copies/log-fell-behind-the-writes.md#bounded-again).

**What failed.** The tester's pause of the primary for 1.5 s gave no `EIO`, so the hold first seemed harmless.
Telling the gateway that a write is held, so that it can stop that write's clock, might keep both. It was not tried, and would leave the stalls.

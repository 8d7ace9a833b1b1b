# A server's clone passed for a reboot

**Found by** an independent tester (a model), by running a server as the package does. The manual excused the exact clone.

**How it showed.** A running server with an only copy was cloned, and one gateway still reached only the original. The clone acknowledged a write,
and a later read through that gateway returned the old data.

**Cause.** A start counted as a reboot if its address, folder, machine ID and firmware UUID were the last one's. Only root can read that UUID, so for a packaged server it was always empty.
And a clone can keep all four.

**Fix.** None of them counts any more, and the code that read them is gone. Only the process's own record of its stop shows that it has ended.
After any other start, the units that the old process could serve are contested until every gateway has heard of the new one. Entries of earlier formats keep the old rule.

That alone would have contested a pair whenever its two servers had each crashed once, however long apart. So the log now notes which servers have applied the latest such start,
and a secondary stops following a primary whose process it knows to be replaced, as a primary already did with a secondary.
A pair is contested only if the second server crashed before it was known to have heard of the first one's return.

**Tests.** `TestOnlyARecordedStopShowsThatAProcessHasEnded`, `TestTwinServesNothingWhileTheOriginalMay` and `TestAServerWhosePartnerRunsWaitsForNoGateway` in `sim`, and the transcript `replica/testdata/clone`.
In the tester's script the clone is now held back.

**Cost.** After a crash, an only copy waits for every gateway's report and one more commit; that time was not measured. Each crash adds a few small entries to the log.
The contest gives the unit a new epoch, and an only copy moves its head into that when it serves. So if a late `attach` then shows that its disk was old,
the right disk no longer serves by itself: an operator must accept it.

**What remains.** A machine that is cloned or [put back with its memory](put-back-with-its-memory.md) does not start again, so nothing here applies to it.
A server that is [cloned together with a gateway](../operators/gateway-was-cloned-with-its-server.md) still served beside its original, until only copies were given a lease.

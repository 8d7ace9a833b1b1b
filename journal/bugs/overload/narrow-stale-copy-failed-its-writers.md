# A stale copy behind a narrow port failed its unit's writers

**Found by** an independent tester (a model), by reading the replica, and shown on real processes with default settings.

**How it showed.** A stopped server returned behind a port of 1 MiB/s. Each of its 20 units had a sound only copy, and a client with 8 MiB of writes under way. They got `EIO` after two minutes, in 3 runs of 3.

**Cause.** The writers of an only copy wait for its learner, so that the resync ends. That wait had no limit, unlike a move's. A server with only stale copies serves no client, so it got no `slow` verdict either, [until later](returning-narrow-port-was-never-examined.md).

**Fix.** No write waits for a learner for more than 25 s, a fifth of the time after which its gateway would give it up. A resync that held writes for less is unchanged.

**Not taken.** Ending the resync's urgency, as for a move, would let the writers outrun it for good, and leave more units on one copy.

**Test.** `sim` `TestAnOnlyCopyFailsNoWriteForAStaleCopyBehindANarrowPort`. The tester's script ran for 280 s with no error, and a longest wait of 26.3 s, when the bound was 26.25 s.

**Cost.** A resync whose writers have more in flight than its link carries in 25 s may no longer end while they write. It then counts as stalled, and is rebuilt elsewhere after `rebuild-after` if another server can take it.
Before, such a resync ended if the link carried that in two minutes. The writers still wait up to 25 s until then.

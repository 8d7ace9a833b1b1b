# `accept-loss` gave up writes that a log had, once a refill had begun

**Found by** the model that had copies take a closed log before their refills, which left a failing test.

**How it showed.** A deputy logs a write, goes away, and is dismissed. The stale copy returns, and its refill begins. The primary's disk is then lost, and the former deputy returns. `accept-loss` served the block's older data.
The same befell a copy that was refilled beside a live deputy, had forked, or was below the log's start.

**Cause.** A copy could use a log only as a prefix of it, and a refill begins by erasing the copy's head.

**Fix.** Such a copy [salvages the log](../../design/salvaging-a-log.md) once its primary is gone, and `accept-loss` waits for that.

**Tests.** `TestAClosedLogServesACopyWhoseRefillBeganWhileItsKeeperWasAway`, `TestACopyThatIsRefilledBesideADeputyIsAcceptedWithEveryLoggedWrite`, `TestASalvageKeepsTheWritesSinceARollbackAndNoneThatItDiscarded`, `TestSeedsOfSalvages`,
and the ends of `TestTheLastOfThreeCopiesToBeDroppedRelievesItsPrimary` and `TestAtLevel8AReturningCopyRelievesItsPrimary`.

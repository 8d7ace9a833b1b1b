# An only copy on an old disk was accepted without its deputy's log

**Found by** the test that [follows the advice of `status`](../operators/advice-was-never-followed-to-its-end.md) through disasters.

**How it showed.** The primary's disk is reverted after its deputy was dismissed, and the other copy is gone or empty. `status` offered the reverted copy, and accepting it lost a write that the running former deputy had.

**Cause.** Only the dropped copy was ever offered a closed log, or asked whether it could take more. A primary took a live log only as it restarted, and not if the managers had already called its disk lost.

**Fix.** A primary whose disk is known to be old takes the log as the dropped copy would, or [salvages](../../design/salvaging-a-log.md) it. The offer, the guard of `accept-loss` and the advice all go by one list of a log's takers.
An offer for the primary has a new field, so that stored entries do what they did.

**What failed.** At first the closed log lifted the primary to its floor, and the unit served unasked. An older story caught that. Its data was right, but the newer disk might have gone on alone. The copy now takes a closed log as proof that it lacks at least one more change.
A sweep of schedules then found `accept-loss` refused for a log that had nothing (`TestOnlyCopyOnOldDiskRefuses`). An offered log is never unlisted. We first took the offer to be too early, and had it wait for the keeper's report, which changed nothing.
The keeper had said in time that the log was empty, but the primary's restart had changed the unit, so that entry missed it. The leader now tries again at once.

**Tests.** `TestARevertedPrimaryTakesAClosedLogBeforeItIsAccepted` and `TestAnOldDiskOfTheOnlyCopyIsAcceptedWithEveryLoggedWrite`. `TestFollowingTheAdviceOfStatusLosesNoMoreThanItMust` has lost its excuse for this, and passes all 231 disasters.

# A refill made the deputy's log useless

**Found by** an independent tester (a model), with real processes. It failed in 4 runs of 4.

**How it showed.** A copy returned from an absence, and its primary lost its disk during the refill. The unit gave `EIO`, and `accept-loss` served old data, although the deputy had every write since the drop.

**Cause.** A refill has the copy forget its head, and a log applies only to an exact one.

**Fix.** [The copy returns through the log](../../design/returning-through-the-log.md), and keeps its head.

**Tests:** `TestACopyThatIsReturningRelievesItsPrimary`, `TestACopyThatRestartsDuringItsReturnRelievesItsPrimary` and `replica/testdata/return`.

# A refill made a closed log useless

**Found by** an independent tester (a model), with real processes.

**How it showed.** A deputy was dismissed, as after any pause or power cut. The absent copy returned, and the primary's disk was lost during the refill. `accept-loss` then served old data, though the former deputy ran and had the write.

**Cause.** With no deputy in the record the return was a refill, which erases the copy's head. A log serves only a copy that has one.

**Fix.** From level 9 the record names the former deputy while that copy is behind. The copy takes the closed log first, and the refill then replaces a logged block only with a later write. `replica/closed_log.go` has the rule.

**Options not taken.** A half-filled copy could apply the log when it is accepted, but nothing says which of its chunks are newer than the log. The primary knows of closed logs from their keepers, but only seconds after its own restart, which is the common case.

**What it costs.** The refill begins later, by the time that the log takes, and writes since the dismissal have one disk for that much longer. So the copy waits for no keeper that is down, silent or slow, and the logged writes were then at risk during the refill, until copies could [salvage a log](../../design/salvaging-a-log.md).

**Test:** `TestACopyTakesAClosedLogBeforeItsRefill`.

**Later,** a second tester (a model) found that a copy which restarted within 10 s skipped the log. The primary's tail reached its head, but a restarted copy may use that only beside a deputy. Such a copy now takes the log in any case (`TestACopyThatRestartsQuicklyTakesAClosedLogBeforeItsRefill`).

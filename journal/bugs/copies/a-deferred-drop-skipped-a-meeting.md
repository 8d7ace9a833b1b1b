# A deferred drop skipped a meeting that it needed

**Found by** an independent tester (a model), on real processes. Two changes of the same day had met.

**How it showed.** A primary was killed amid a snapshot's merge. Its partner got a [deferred drop](../../design/deferred-drops.md), restarted, took a write beside its deputy, and died. The first server could not take the log, and `accept-loss` lost that write.

**Cause.** The holder of a deferred drop restarts with [no meeting](../../design/a-restarted-primary-meets-its-dropped-copy.md), on the ground that nothing was in flight. But a unit counted as idle if no client used it, and a merge is no client.
The holder had a step that the dead primary lacked. Its restart lost the tail, so the log began above the dropped copy.

**Fix.** A drop is deferred only if the copy has nothing at its gate or in its tail. Any other is asked for within the second, like that of a unit in use.
The same mistake had a second form, which we found by reading: the first write to an idle unit was sent to the absent copy just before the drop was used. The drop is now used first, and the gateway repeats the request.

**Test.** `TestNoDropIsDeferredWhileTheCopiesMayDiffer` checks the rule, and does not play the whole loss. The second form has no test: three that we tried passed on the old code too.

**Cost.** One more round trip for that first request.

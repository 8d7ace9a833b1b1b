# Writes that had queued got EIO after a needless fence

**Found by** an independent tester (a model), on real processes.

**How it showed.** Writes had waited their turn for 16 s when their `attach` stalled and was fenced. Nobody else wrote, but 59 of 60 got `EIO`.

**Cause.** A write that a fence refuses waits for the log to give its writer a new generation. It did so under its first deadline, which had passed.

**Fix.** The refusal shows that the write had a route, so its deadline starts again.

**Test.** `TestAFencedAttachRepeatsWritesThatHaveQueuedPastTheirDeadline`. On real processes all 60 writes now succeed.

**Cost.** If such a write then finds no leader, its `EIO` comes up to one deadline later.

**What failed.** The test's first form narrowed the servers' ports to 1 MiB/s. Nothing was then served for 15 s, and one run in four failed during the cut, before any write met the fence.

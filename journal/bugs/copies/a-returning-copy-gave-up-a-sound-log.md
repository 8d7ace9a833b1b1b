# A returning copy gave up a sound log

**Found by** an independent tester (a model), with real processes, before any release had returns through the log.

**How it showed.** A returning copy's disk was full, or its own link was cut for 11 s. It then took a refill. When its primary died, the unit gave `EIO`, and `accept-loss` lost 28 of 160 MiB, or 41 of 60.

**Cause.** The copy gave the log up after 5 s of failures, and counted its own want of space and its own time-outs among those.

**Fix.** Only the deputy's own refusals count.

**Tests:** the last two stories in `replica/testdata/return`.

# Reads that waited for an absent copy held up sound reads

**Found by** an independent tester (a model), on real processes. It came with [the wait for an absent copy](../copies/bad-block-failed-while-its-partner-was-away.md).

**How it showed.** With 8 reads of 1 MiB in flight over one bad block, whose partner was dead, other reads of that unit through that gateway waited for 14 s.

**Cause.** A gateway has at most 8 MiB of a unit's reads under way, and those that the primary kept refusing held it all.

**Fix.** That refusal now says why. Such a read gives up its room, and goes on asking. A gateway passes the reason on to an `attach` when it gives the read back.

**Test.** `TestReadsThatWaitForAnotherCopyHoldUpNoSoundRead` in `sim`. On real processes the slowest sound read took 10 ms.

**Cost.** Only their clients bound how many such reads are under way, and each retry reads the disk. Through `attach`, a sound read can still wait about 2 s for each 8 MiB of them that is ahead of it.

**What was rejected.** Treating every refused read so. An overloaded server refuses too, and would then be sent more.

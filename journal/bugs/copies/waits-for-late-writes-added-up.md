# The waits for several late writes added up

**Found by** a developer (a model), in sweeps of `TestLargeWritesThatAreLateOnEveryDiskCostNoCopy`. It failed in about one schedule of 15.

**How it showed.** Large writes took 2 s on the primary's disk and 6 s on the secondary's. The primary's patience was 7.5 s, and still it dropped the secondary.
A trace of its timer showed a wait of 7.5 s for a change that had been awaited for only 2 s.

**Cause.** While a follower says that its write is [overtaken](one-stuck-write.md), its server's work does not count for it. An answer ended that word, and the next tick was to see the work.
But the word about the next write could come before that tick. The answer then counted for nothing, and the waits added up.

**Fix.** An answer in the unit's own session always counts.

**Test.** `TestTheWaitsForSeveralOvertakenWritesDoNotAddUp`. The simulation passes 150 schedules, where 3 of the first 40 failed.

**Cost.** None.

# Disks that were slow alike dropped each other at every rejoin

**Found by** a developer (a model), when an unrelated change moved `TestAHungPrimaryAmongSlowDisksIsDroppedWithinHalfTheDeadline` on to a failing schedule. It failed in 33 schedules of 100, with writes of 8.5 to 13.7 s against its 8.5.

**How it showed.** Every sync took 0.4 to 0.8 s. After each rejoin one copy lost a race within 20 ms, and was dropped. So by the time that the test hung a disk, that was often the secondary's, or an only copy's.

**Causes.** A race's loser must be far slower than the judge's own disk, whose writes were remembered for 200 ms. But a primary's disk is idle [while its secondary syncs](../../design/never-fork.md), so it had forgotten how slow it was.
Apart from that, a hung primary was given 6.5 s. A sync that was under way as it hung, and the takeover's two, could add 2.4 s.

**Fix.** A write's time is remembered for four times its length, if that is longer.

| change | schedules that fail | longest write |
| --- | --- | --- |
| None | 33 of 100 | 13.7 s |
| 5.5 s, and a hung only copy tells its dropped partner | 31 of 200 | 9.7 s |
| **The longer memory alone** | 38 of 200 | 8.9 s |
| The longer memory, and 5.5 s | 0 of 200 | under 8.5 s |

**Wrong guess.** We first blamed the primary's word alone. A trace showed that in the failing runs the hung server was no longer the primary.

**What failed.** With 5.5 s, `TestLargeWritesThatAreLateOnEveryDiskCostNoCopy` lost copies, since its healthy disks take 6 s. Giving 5.5 s only to a disk that finishes nothing at all did no better: 17 of 32 runs failed, against 1. So the wait stayed at 6.5 s.

**The rest of the fix** came later. A trace showed three syncs in a row at the new primary: its journal's filler, its notes of the drop, and the change that enters the epoch.
Both earlier tries had asked the *primary's* disk how long to wait. But the takeover runs on the secondary's, and that server knows how long its journal's syncs take. Where only large writes are slow, those are quick.
So it leaves time for four such syncs, if that is over a second, and still waits for six, and for at least 5 s. The longest write in 150 schedules is now 7.7 s.
To merge the notes with the entry would save a sync, and was not built: an idle unit needs its note before its log's turn has come. `TestASecondaryLeavesTimeForItsOwnSyncsAfterAStuckPrimary` has the rule.

**Cost.** Beside a secondary whose syncs take 0.25 to 1.1 s, a stuck primary is dropped up to 1.5 s sooner. For four times the length of a slow write, its server is slower to find a partner late.

**Left.** The first slow write can still cost a copy, since the judge's disk has yet to be slow. A hung only copy among slow disks was relieved after up to 13.7 s. Telling its dropped partner brought that to 9.5 s, and was not kept, since it has no test of its own.

**Test.** `TestDisksThatAreKnownToBeSlowAlikeDoNotDropEachOther`. Without the fix 9 of 16 schedules had 2 to 9 drops.

# A restore ignored a deputy's log

**Found by** an independent tester (a model), who aimed an old disk at each state of a unit that a restore can meet.

**How it showed.** A unit had a deputy. Its primary came back on an older disk of the same boot, and the managers were restored from a backup. The restore served the primary's old data, and the deputy then deleted the only record of an acknowledged write. A pair of copies survives the same faults, since the restore takes the newer one.

**Cause.** A restore ended every deputy's term, on the argument that the primary has all that the log has. That is false for an old disk.

| option | outcome |
| --- | --- |
| Have the deputy show its log after the restore, as one that was given up does | Not built. Old data would be served until it is shown. |
| Call the unit lost if a log is ahead of its copies | Not built. A primary that crashed just before it stored a write would need an operator, who could not use the log either. |
| Keep the deputy's term if its log is ahead | **Taken.** It needs no new rule: the primary takes the log as after any power cut, and then dismisses the restarted deputy. |

A unit that the restore calls lost for another reason [keeps its log too](a-restore-without-the-primary-deleted-its-log.md), but waits for an operator.

**Test:** `TestARestoreTakesFromItsDeputysLogWhatAnOldDiskLacks`.

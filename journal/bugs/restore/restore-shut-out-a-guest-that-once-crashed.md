# Every restore shut out a guest that had once crashed

**Found by** an independent tester (a model), on real processes.

**How it showed.** A guest with a `START` crashed, and was released and booted again as the manual says. After a restore its writes hung until `volume readmit`, and so again after each later restore. No data was lost.

**Cause.** The crashed run stays on the roster as outdated, since it may only be frozen. `lastWriterOf` named nobody while any client of the last writer's identity was outdated.
One `readmit` used to end that, by forgetting the run. Since [a readmission keeps it](../owners/readmit-forgot-a-frozen-run.md), nothing did.

**Fix.** `lastWriterOf` passes over a run with a `START` whose place a later run has taken. Such a run shuts out only itself, and the volume's description lists both runs.
`doubtClients` forgets the last writer's outdated entries only if the description does not list them.

**What would not do.** With the first half alone, the restore forgets the frozen run and lets it in again. The test fails on that too.

**Tests.** `placement` `TestARestoreLeavesAVolumeToAGuestThatOnceCrashedAndNotToItsOldRun` fails without the fix. Its first drafts were wrong: a connection that they left open still owned the volume.
`TestARestoreKeepsOutEveryRunOnceAToolOfTheirTagHasWritten` and `TestARestoreKeepsTheReadmissionOfARunThatItsBackupHasAsOutdated` hold the rule's limits, and passed before as well.
The tester's script failed before, and passes now. Two earlier scripts in which a frozen run wakes, after a readmission and after a restore, still pass.

**Cost.** No format changes, and no client is newly refused. Speed was not measured.

# A restore let a guest's old run into a shared volume

**Found by** an independent tester (a model), on real processes.

**How it showed.** A frozen guest was released and started again, and its volume was later shared. After a restore from an earlier backup, the frozen run woke and overwrote its successor's data.

**Cause.** The description had the identities that `volume show` lists. That leaves out a run which shuts out only itself.

**Fix.** It has [the roster's own entries](restore-took-an-identity-for-one-client.md): the outdated ones with their starts, and the runs that have taken their places. Without those an old run would shut out every start.

**Test.** `placement` `TestARestoreKeepsAnOldRunOutOfASharedVolumeAndNoOther`. The tester's script passes.

**Cost.** Larger entries in the catalog. Speed was not measured.

# A release missed the sharers that a restore had forgotten

**Found by** an independent tester (a model), on real processes.

**How it showed.** A client joined a shared volume after the backup, and was idle through the restore. `volume release` found nobody to bar and exited 0. The client then wrote over its successor.

**Cause.** A restore spares a shared volume's unknown writers, so that they go on. A release bars only those that the log lists.

**Fix.** The first release after a restore ends that. Every plain client is then in doubt, as on a volume that is not shared, and so is an `attach` that goes on from an earlier generation. The description says so, for a second restore.

**Test.** `placement` `TestAReleaseStopsTheSharersThatARestoreForgot`. The tester's script passes in both forms once it readmits the successor.

**Cost.** After that release each plain client needs `volume readmit`, a new one too, until `volume release --no-bar`. The command says so. Two fields in the snapshot, and one in the catalog.

**What was considered.** Naming every sharer in the description would cost each join an epoch and a save on every server, with up to 4,096 names, and would still miss the last to join. That was not built.

# An empty namesake was restored in place of the masters

**Found by** an independent tester (a model), on real processes.

**How it showed.** In a new cluster, the timer backed up an empty volume with the old name. `restore` took that backup, with a note, and exited 0.

**Cause.** A backup from the cluster that is restored into wins over those of other clusters.

**Fix.** `restore` asks for an ID if another volume with that name has a backup with over twice the data. Always asking would have broken every script that restores a volume which was once made again.

**Test.** `TestAnEmptyNamesakeIsNotRestoredUnasked`.

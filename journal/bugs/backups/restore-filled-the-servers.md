# A restore that could not fit stopped other volumes

**Found by** an independent tester (a model), on real processes.

**How it showed.** A backup of 420 MiB was restored beside its original, on three servers of 512 MiB. The restore filled them and failed. Another volume then got `ENOSPC`, and could not be backed up.

**Cause.** Volumes are thin, so creating one checks no space, and the restore made no check of its own.

**Fix.** The restore creates its volume, and adds up from the backup's indexes what each unit will gain. That leaves out what an interrupted run has written. It refuses if a server's sum exceeds what that server takes before it gives `ENOSPC`. It then deletes the volume if it has just made it, so that the next attempt is placed afresh.

**Rejected.**

- Comparing the cluster's totals needs no volume. But a backup whose data lies in a few units can fill their servers while the total fits.
- Stopping at `full-percent` would leave more slack. But it would refuse restores that work, perhaps after a disaster, when there is no other copy.

**Cost.** Each index and each segment's map is read twice: one more of each for 1 GiB of the volume.

**Left.** Nothing is reserved, so two restores that each fit can still fill a server together. The figures are those of the servers' last reports, and a manager of an earlier release gives none.

**Tests.** `TestARestoreThatCannotFitIsRefusedAtTheStart` and `TestGrowthIsWhatARestoreAddsToEachUnit`.

# Ended logs kept a deputy full

**Found by** an independent tester (a model).

**How it showed.** A light client wrote beside one absence, while another server hiccuped under a bulk copy. Their deputy filled, and the light client wrote to one disk, though it had logged only 2 MiB.

**Cause.** A file of 4 MiB was removed only with its last log, so one entry of 4 KiB kept a thousand times its size.

**Fix.** A file that is at least half dead is [packed](../../design/relief-at-size.md#freeing-space).

**Tests:** `TestDroppedLogsFreeTheirSpaceBesideOneThatLasts` and `TestPackingLosesNothingToReadersOrToAPowerCut`. The first failed once on a busy machine, as its disk took no time and the scheduler starved the packer. Its disk now has a latency.

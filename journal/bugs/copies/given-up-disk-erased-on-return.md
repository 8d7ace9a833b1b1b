# A disk that a restore gave up was erased when it returned

**Found by** an independent tester (a model), by using the operator's tools on real processes.

**How it showed.** After `--gone`, the server was started on an empty disk, and later on its mended one. It was admitted, and deleted a waiting unit's only current copy.

**Cause.** The refusal went by the server's name, which the empty disk's join had cleared. The first delta then did not list the unit.

**Fix.** See [Deleting by absence](../restore/deleting-by-absence.md). The disk's copies are set aside, and `accept-loss` takes a lost unit's set-aside copy. If the disk has a volume that the restore never saw, it is refused.

**Test.** `TestDiskThatARestoreGaveUpIsSetAsideAfterAnEmptyOne`, `TestDiskWithAVolumeThatARestoreMissedIsRefused`.

**Cost.** Those copies take room until they are discarded.

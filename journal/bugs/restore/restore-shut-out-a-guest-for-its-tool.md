# A restore shut out a guest because its tool was outdated

**Found by** the developer (a model) of [an earlier fix](second-restore-shut-out-a-guest.md), as what that left open.

**How it showed.** A tool with a guest's tag ended without `DISC`, as fio does. The guest then started with a `START`, which outdated the tool. After a restore the guest's writes hung until `volume readmit`, which would also let the tool in.

**Cause.** `lastWriterOf` named nobody while a client of the last writer's identity was outdated, though a client that is no guest shuts out no `START`.

**Fix.** If that identity has a guest that is not outdated, the description leaves the volume to its guests only, and lists the outdated tool with them. So the tool still shuts out a guest with no `START`, as it does without a restore.

**Tests.** `placement` `TestARestoreLeavesAVolumeToAGuestAndNotToTheToolThatItOutdated` fails without the fix. `TestARestoreKeepsOutAGuestWithAnOutdatedToolOnceAnotherHasWritten` holds the other side, and passed before as well.
On real processes `qemu-io` hung before. It now writes through two restores, and the tool gets `EPERM`.

**Cost.** A description has one more entry for each such tool. No format changes. Speed was not measured.

# A goodbye failed a write on a slow disk

**Found by** a developer (a model), by reading [an earlier fix](a-goodbye-failed-a-write-that-waited-behind-other-volumes.md), and then shown in the simulation and on real processes.

**How it showed.** Both disks took 0.24 to 0.5 s for each flush, and worked through another volume's 500 writes. A `/wait` client sent 1 MiB and `DISC`, and got `EIO` after 15 s.
With neither `/wait` nor `DISC` it was served after 43 to 104 s. The write was never acknowledged, so it could land or not. `attach --deadline` did the same in the simulation.

**Cause.** A disk that is far behind refuses requests while it serves others. A deadline spares those by the credit of their flow or server. The wait after a goodbye ignored credit, since that is measured by the request's own deadline, here an hour.

**Fix.** After a goodbye, a request is spared if its flow or server has earned any credit within the time that the usual deadline's most credit lasts (`mayWaitItsTurn`). So is one that was refused before the servers could tell slow from hung.
An outage earns nothing, so the volume is still freed in one.

**Test.** `TestAGoodbyeFailsNoWriteThatASlowDiskPutsOff` failed in every run without the fix. On real processes the write is now served.

**Cost.** A client that has said goodbye can keep the volume for up to 105 s longer, while its server answers others slowly.

**Wrong guesses.** Syncs of up to 1.4 s showed nothing in the simulation, and at 2.5 s a plain deadline fails the write too.

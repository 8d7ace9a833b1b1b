# A restore left a volume to a client that had moved

**Found by** an independent tester (a model), on real processes.

**How it showed.** An outdated client with no tag was refused at every address. After a restore it returned at the last writer's address, and overwrote that writer's data.

**Cause.** A restore leaves a volume to its last writer unless a client of that identity is outdated. An outdated client at another address did not count, though it may move.

**Fix.** It counts (`lastWriterOf`).

**Test.** `placement` `TestARestoreLeavesNoVolumeToAnAddressThatAnOutdatedClientMayTake`.

**Cost.** Such a last writer needs `volume readmit` after a restore.

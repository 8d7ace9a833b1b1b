# A restore merged one history's changes with each other

**Found by** an independent tester (a model), on real processes.

**How it showed.** The log's lost end changed a volume's writers twice, and a server stopped in between. The restore kept only what both lists allowed, so nobody could use the volume.

**Cause.** [After a fork](restore-believed-the-wrong-history.md), any two descriptions were taken to be of different histories.

**Fix.** A description is left out if a later one comes from a history that has its epoch. So is the backup's, a twin that was found by reading.

**Test.** `placement` `TestTheChangesOfOneHistoryAreNoRivals`.

**Cost.** None known.

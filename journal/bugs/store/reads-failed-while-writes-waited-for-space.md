# Reads failed while an only copy's writes waited for space

**Partly open.** **Found by** a developer (a model), in the simulation.

**How it showed.** Another program took all of a disk's space, and each cut of the ballast, while writes were under way. Reads of other blocks gave `EIO`, and the server's log advised checking the disk's cable.

**Cause.** Writes that wait for space finish nothing, so the disk counted as stalled. A primary with a stalled disk refuses reads, so that another copy can take over.

**Fix.** Reads go on while the store says that its writes wait for a shortage. The server's log and health check name that cause. The cluster still treats the disk as hung, since its units should move.

**What stays open.** A trim waits behind those writes, since a unit's changes reach the disk in order. Neither way out was built:

- Taking each write's space before it is ordered would let the primary refuse it. That puts an allocation, which can wait for the file system's journal, in the path that orders a unit's requests.
- Keeping accepted writes in RAM only helps until the journal is full, since no checkpoint can end.

**Test.** `TestAnOnlyCopyServesThoughAnotherProgramKeepsItsDiskFull` requires the read, and expects the trim to fail.

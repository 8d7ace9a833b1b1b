# A server that had missed an accepted loss deleted its damaged files

**Found by** reading [the earlier fix](damaged-files-went-after-a-restore.md), and shown in the simulation.

**How it showed.** A store with a unit's only current copy rotted. While its server was down, a stale copy was accepted, the server's copy discarded, and the unit moved eight times. The server returned, and deleted its `damaged-*` files.

**Cause.** It heard of a loss only in the unit's record, and that names just the last eight servers that were dropped.

**Fix.** A full delta tells a server of the last loss that was accepted for any unit. A longer list of dropped servers would only have moved the bound.

**Test.** `TestDamagedFilesOutlastALossThatTheirServerMissed` fails without it. It was not tried on real processes.

**Cost.** A loss that had nothing to do with the server also leaves its files to an operator, if it was away then. It needs no level.

# A mended disk was wiped by the empty copy that was accepted in its place

**Found by** an independent tester (a model), by following every path that deletes data, and then on real processes.

**How it showed.** Both disks of a unit were replaced, and an empty copy was accepted. That server's old disk was mended. It was resynced from the empty copy within seconds.

**Cause.** The record listed the server as stale, and nothing noticed that this disk was from before the accepted loss.

**Fix.** Such a copy is set aside in the join's own entry, before a resync can begin: see [Deleting by absence](../restore/deleting-by-absence.md). The disk's catalog says whether it was complete, so its holes still read as zeros.

**Test.** `TestMendedDiskIsNotRefilledFromItsReplacement`.

**Cost.** With no other server for the second copy, the unit stays on one until a discard.

# A bad sector that held nothing kept a server from starting

**Found by** an independent tester (a model), by checking what the code assumes of Linux.

**How it showed.** One sector past the journal's end was unreadable. Every start failed, and the message advised an empty folder, though the server had a sound only copy.

**Cause.** A start reads both journal files whole, 256 KiB at a time, and gave up at any error.

**Fix.** A piece that fails is read again by blocks, and a block by sectors. An unreadable sector matters only if a finished batch may lie in it: one readable sector of an older batch in the same block shows that none does.
An orderly stop is now recorded in the manifest, and after one no sector of the journal matters. The journal counts as filled only up to its first bad sector, so that is written again before it is used.
An unreadable `catalog` stopped every start too. It is now tried for 10 s, and then treated as a rotten one, which the first news from the managers replaces.

**Tests.** `TestServerStartsWithABadSectorInItsCatalog`, `TestBadSectorOutsideTheBatchesStopsNoStart` and `TestUnreadableBatchIsNeverSkipped`. `TestReadErrorIsNotDamage` demanded that any one failed read fails the start. It now also accepts a start with all the data right.

**Cost.** The store's format 3, and one more write of the manifest at each start and stop.

**A sector that is needed.** There is no second copy of the manifest, the index or a batch to replay. If one stays unreadable for 10 s, on a disk that reads other things just before and after the last try,
the store is set aside as a rotten one is, and the server starts and is refilled. Its only copies then wait. [Checking the index](scrub-reads-the-disk.md) while the server runs, and checkpoints every 10 s, make that rarer.
A disk that fails every read still ends the start and changes nothing. The tests are `TestStoreThatABadSectorKeepsShutIsRefilled` and `TestDiskThatFailsEveryReadHasNothingSetAside`.

# A failed write-back served old data

**Found by** an independent tester (a model), by reading the store and failing a real file system's disk.

**How it showed.** A disk failed writes for 0.3 s while Linux wrote back 16 acknowledged overwrites. Once the pages had left the cache, all 16 read as the old data, with no error. A drain made that final.

**Cause.** Linux marks such a page clean, and reports the failure only at the next sync. The store synced only when its journal turned, which on a server that is mostly read may be never.
The block and its checksum fell back to the disk's old pair together, so the check passed.

**Fix.** The store believes only a sync.

- Every checksum that changes is pinned in RAM until a checkpoint has synced it and its block. It overrules the file, so an old block fails its check and is taken from the other copy. Safety rests on this alone.
- A checkpoint also begins 10 s after the first change. So the store hears of the failure and stops, and its restart makes the writes again from the journal.
- A block that fails against a pinned checksum starts that checkpoint at once, and its read is tried again meanwhile.

The last point came from adding failed write-backs to the simulation's random faults. With the other copy out of reach, 7 of 24 seeds gave `EIO` at once, for a block that the journal still had.

A checksum is pinned when its write is committed, not when a held block reaches the file. Otherwise it could be pinned just after its checkpoint began, and stay so on an idle store.

**Tests.** `TestFailedWriteBackNeverShowsOldData` and `TestIdleStoreLearnsOfAFailedWriteBack`, which both fail without the fix, and `TestReadOfALostWriteHasTheStoreFindOutAtOnce`.
`TestCrashes` and the simulation's `TestSeeds` now lose write-backs too, beside all the faults that they had. The disk in memory kept lost pages readable for ever, which is why no test had seen this.
It now has a cache that can be dropped. `TestBadBlocksAreNamedAndRepaired` now reopens its store before it spoils a checksum, since a pinned one would overrule the spoiled file.

**Cost.** RAM for the checksums of two turns of the journal: 4 bytes a block, 1 KiB for a new chunk, and a map entry for each chunk. A store with any writes makes a checkpoint about every 10 s.

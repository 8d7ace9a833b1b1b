# A bad block was never fetched from a copy that was set aside

**Found by** an independent tester (a model), by following every path that deletes data, and then on real processes.

**How it showed.** A rebuild after `disk-lost` met a bad block. The server came back with it intact. Reads gave `EIO`, and `status` advised a backup and offered `discard-aside`.

**Cause.** Only sources and stale copies were asked. And a move off a declared disk kept no source at all, so a stale copy there was deleted on its return.

**Fix.** Copies that are set aside are asked too. They may be of another history, so a block counts only by its chunk's version or its checksum, and never by a head. A stale copy on a declared disk is set aside if the move lacked blocks. `status` says to discard nothing meanwhile.

**Test.** `TestBadBlockIsTakenFromADiskThatWasDeclaredLost`. `TestBadBlockIsNotTakenFromAnotherHistory` guards against taking too much.

**Cost.** While such a server is out of reach and not yet marked down, a block that no current copy has is retried for 10 s before its `EIO`.

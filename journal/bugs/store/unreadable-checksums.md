# One unreadable sector of checksums stopped a server for good

**Found by** an independent tester (a model), by reading the store and failing a real file system's disk.

**How it showed.** A client read a block whose checksum lay in a bad sector. The repair stopped the store, and so did every later start, with all its only copies.

**Cause.** A checksum is written as part of a page, so Linux reads the page first, and the write fails with the read's error. The record was in the journal by then, so each replay met the same error.

**Fix.** Such a write is left to the next checkpoint, which is safe because the checksums are [pinned](failed-write-back.md). The checkpoint tries the page until 10 s after its first failure.
Then it takes what it can from the cache and from each sector that can be read alone, and writes the page whole, which needs no read. Checksums that are gone become [unknown](zeroed-checksums.md), and their blocks are repaired like any bad ones.
If nothing else can be read either, the whole disk is at fault. Then the store stops and overwrites nothing.

The same mistake was in two more places. The spare manifest is now written as a whole page. A checkpoint that cannot append to the index has the next one write a new file.

**Tests.** `TestBadSectorOfChecksumsCostsOnlyThose`, `TestReadErrorsThatPassCostNoChecksum` and `TestCheckpointOutlastsABadSectorInWhatItOverwrites`.

**Cost.** A checkpoint, and so a stop, can take 10 s longer. A tester (a model) then showed that writes wait too if the journal fills meanwhile: for 8.4 s, and the server was called slow. That stays, since giving up sooner would destroy sound checksums after an error that passes.
Blocks whose checksums are gone have one good copy until a read or the scrub meets them.
Where a file system's block is larger than 4 KiB, Linux should read even for a whole 4 KiB, so such a sector would still stop the store. I did not try that.

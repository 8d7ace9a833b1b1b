# A stale copy's good block was refused once its chunk had been written

**Found by** the project's own journal, as a known limit in [read-errors.md](../../design/read-errors.md). A design review (a model) proposed the fix.

**How it showed.** A rebuild could not read a block, and the copy that it read from was then lost. An older copy returned with that block intact, but another block of the chunk had been written meanwhile. The block gave `EIO` for good.

**Cause.** With the chunk's version changed, only the block's checksum can show that the old copy is right. The rebuilt copy was not given it.

**Fix.** A chunk now travels with the checksums of its unreadable blocks. The new copy stores them, and reports them for as long as the blocks are missing, so the existing repair accepts a block that fits.

**Tests.** `TestRebuiltCopyRecognisesAStaleCopysBlock`, which fails without the fix, and `TestMissingBlocksKeepTheChecksumsThatTheyWereGiven`.

**Cost.** A field on the wire, and the store's format 3. If the checksum is lost too, a block that was overwritten and one that was not look alike, so the old copy's is still refused.

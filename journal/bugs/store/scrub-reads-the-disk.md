# The scrub checked the caches

**Found by** an independent tester (a model), by reading the store and failing a real file system's disk.

**How it showed.** A block, or its checksum, rotted on the disk while it was cached. The scrub found nothing, pass after pass. After a reboot and a new disk in the partner, the block was lost.

**Cause.** The scrub used the ordinary read, through the page cache and the store's cache of checksums. Nothing checked the index or the manifest between starts.

**Fix.** `Store.Verify` reads data and checksums directly, and the scrub uses it on both copies. If no other copy has a bad block, the primary's own cache is asked last, since it may have the last good one.
`Store.CheckIndex` reads the manifest and the index directly, every hour, and has both written anew if either is bad.

**Tests.** `TestVerifySeesRotUnderTheCaches`, `TestCheckOfTheIndexReplacesABadOne`, and `TestScrubFindsRotThatTheCachesHide`, whose six cases all fail if the scrub uses the ordinary read.

**Cost.** The scrub reads the disk for cached chunks too, and a page of checksums for each chunk. It no longer fills the page cache. Not measured.

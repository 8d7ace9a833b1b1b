# An only copy lost a sector of checksums, and its source could not help

This is what [the fix for two copies](both-copies-lost-a-sector-of-checksums.md) left. Its developer (a model) found it in the simulation.

**How it showed.** Those 512 KiB gave `EIO`, though the only copy still held their bytes, and a replaced copy had the same under sound checksums.

**Cause.** It took a second current copy to show that the checksums had rotted, and not the data.

**Fix.** A checksum that is zero, one byte repeated or unreadable shows that by itself. While the unit has a source, such a block is taken from a former copy with the very same bytes.
The store now reads the data behind checksums that it cannot read, which helps two copies as well.

By reading, a block that a resync made bad can leave a stale copy's bytes in its slot, and a source would have the same. So the store offers no content for the blocks that its index calls bad.

**Test.** `TestASourceSuppliesBlocksWhoseChecksumsRotOnAnOnlyCopy` has the three forms, and each fails without the fix. It was not tried on real processes.

**Cost.** One more read where checksums cannot be read.

**What cannot be mended.** A sector that turns into other numbers looks just like the checksums of a write whose data the disk dropped. The source has the same old bytes then too, so serving them would be a wrong answer.
With no change log to tell the two apart, `EIO` is all that is safe (`TestASourceSuppliesBlocksWhoseChecksumsTurnIntoOthersOnAnOnlyCopy`, expected to fail). A checksum over each sector would tell, but needs a new format.

**An attempt at it.** We took the source's blocks if all 128 of one sector failed their checks. That test then read the right data.
But after 128 small writes that the disk had dropped, it served the old data as current (`TestASourceDoesNotUndoWritesThatAnOnlyCopyHasDropped`, which stays as a guard). So it was not kept.

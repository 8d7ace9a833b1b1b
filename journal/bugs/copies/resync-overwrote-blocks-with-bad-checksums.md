# A resync overwrote sound blocks whose checksums were bad on the primary

**Found by** an independent tester (a model), on real processes.

**How it showed.** One sector of the primary's checksums had rotted. The secondary was away for a second, and another block of that chunk was written.
The resync marked the secondary's 128 sound blocks as missing, and they gave `EIO` for good.

**Cause.** The write was in flight when the primary went on alone, so its log of changes took the chunk's new version for the old one, and the chunk was sent whole.
The stale copy's blocks fitted no checksum and no version, so nothing showed them to be up to date.

**Fix.** The log of changes has every write since the last that both copies acknowledged. So a stale copy that reached that head, and has no write of another history, has every block that the log does not list.
The primary now takes that as proof, in reads and resyncs. It also asks a stale copy that has answered again while its verdict still stands.

**Tests.** `TestAResyncTakesBlocksWithBadChecksumsFromTheStaleCopy` and `TestAStaleCopyNeverGivesABlockThatWasWrittenAsItLeft` in `sim`. The tester's script passes in its three forms.

**Cost.** None in speed. A question between servers has one more field.

That log was in memory, and covered no former primary. [Another entry](resync-destroyed-what-it-could-not-prove.md) has the rest.

**What was rejected.** The tester suggested accepting a block that equals the primary's unchecked bytes. But a write whose checksum reached the disk, and whose data did not, leaves the same picture:
old bytes, equal to the stale copy's, under a checksum that fits nothing. That would turn an error into old data.

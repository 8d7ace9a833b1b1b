# A restore grew a volume with an incomplete unit

**Found by** an independent tester (a model), on real processes.

**How it showed.** An earlier release had accepted an empty copy of a volume that ended inside a chunk. After a write to that chunk, a restore rounded the volume up to whole units.

**Cause.** The write marked the rest of its chunk as missing, beyond the volume's end, and the restore took those blocks for data.

**Fix.** A copy of an incomplete unit shows only that the volume reached its last chunk.

**Test.** `TestMissingBlocksBeyondAVolumesEndDoNotGrowItInARestore`.

**Cost.** Growth within that one chunk is known only from the catalogs.

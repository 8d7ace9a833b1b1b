# Sparse writes filled XFS with holes

**Found by** an independent tester (a model), by reading the store and filling real file systems.

**How it showed.** On 8 GiB of default XFS, 15 MiB of lone blocks took 7.5 GiB, and the next write got `ENOSPC`.

**Cause.** When a write through the cache extends a file, XFS allocates room beyond it. The next slot's write put that room inside the file, where it stays.

**Fix.** A data file is lengthened, 16 MiB at a time, before any write would extend it. Direct writes take the same lock, or a truncation could cut off what one had just added.

**Test.** `TestNoWriteThroughTheCacheExtendsADataFile`. On the same XFS, 46 MiB of such writes now take 112 MiB, the journal included.

**Cost.** One `ftruncate` for every 16 new chunks. Room that XFS has already put into holes comes back only when their chunks are trimmed whole or moved.

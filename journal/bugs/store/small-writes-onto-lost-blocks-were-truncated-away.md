# Small writes onto lost blocks were cut off the data files

**Found by** an independent tester (a model), by reading.

**How it showed.** After an empty copy was accepted, a client wrote 4 KiB to each of 512 MiBs, and then eight times 64 KiB. Of 17 acknowledged writes that were sampled, 12 gave `EIO` for good, on both copies.

**Cause.** A chunk with only lost blocks has a slot, which may lie beyond its file's end. A small write there passed for an overwrite, so it was held in RAM, and later written without `cover`.
That extended the file unnoticed. The next `cover` of a lower slot "grew" the file to a size below its real one.

**Fix.** Three, of which each would do for this case. Held blocks are covered like any others. `cover` asks for the file's size, and never shortens it. And a write onto a lost block [is no overwrite](lost-blocks-counted-as-stored.md).

**Test.** `TestSmallWritesOntoLostBlocksOutlastLargeOnes` fails on c42e6f0d. The tester's script passes.

**Cost.** One `fstat` for each 16 MiB that a file grows, and a lock for each held block, off the committer's thread.

# A half-filled clone read zeros where a trim had been overwritten

An independent tester (a model) found it on real processes.

**How it showed.** While a clone's copy is filled, a client trims a MiB that has not been copied, and writes to it. After `accept-loss` of that copy the write read as zeros, and not as `EIO`.

**Cause.** The trim went to the learner, and made the chunk present there. The chunk stayed on the list to copy, and writes to those were not sent on.

**Fix.** A learner that has taken a trim of a whole chunk also gets the writes that follow. Holding the trim back would have split one op into many, and kept room that it frees.
A learner that falls 32 MiB behind still misses writes, and is then out of date as any stale copy is.

**What failed.** The first form gave those writes the primary's version. A trim can leave the two copies different chunks, so after an interrupted session they passed for equal, and stayed different.
`TestSeedsWithSnapshots/3` showed it before it was released. They now get a version of their own (`TestAnInterruptedFillingCopiesAChunkThatWasTrimmedAndWritten`).

**Test.** `TestAHalfFilledCloneDoesNotShowATrimInPlaceOfALaterWrite` fails without the fix. The tester's script now reads the write.

**Cost.** Such writes cross the network twice.

# A resync waited out only its first read errors

**Found by** a developer (a model), by reading the code.

**How it showed.** In a test, a primary's reads failed twice for 7 s during one resync. The second time, the resync gave blocks up as missing at once.

**Cause.** The 10 s of retries were counted from the job's first error, so that a dead disk would delay it only once.

**Fix.** Each chunk has its own 10 s, unless every read has failed for that long.

**Test.** `TestEachPassingErrorInAResyncIsWaitedOut` in `sim`.

**Cost.** A resync from a disk with lasting bad sectors can end some seconds later. Not measured.

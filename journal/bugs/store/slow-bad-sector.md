# A sector that failed slowly was never repaired

**Found by** an independent tester (a model), by reading the store and failing a real file system's disk.

**How it showed.** A sector took 0.7 s to fail. Reads and scrubs met it 18 times, repaired nothing and logged nothing. When the partner's disk was replaced, the block was lost.

**Cause.** A late read is answered by the other copy, and its own result was thrown away. The scrub gave up on a read after 1 s, since it holds the chunk's writes back, and skipped the chunk.

**Fix.** A read that fails after its client has been served queues its chunk for the scrub. A scrub's read that is late counts as failed for all the chunk's blocks, on either copy, and they are written again from the other.
So nobody waits for the sector, and one that is slow but still readable is replaced too. A pass that skips chunks logs how many.

I considered keeping the late read's result, to rewrite only the bad block. That needs state on the secondary and a second visit, and never mends a sector that succeeds in the end.

**Test.** `TestSectorThatFailsSlowlyIsRepaired`: by a read and by either copy's scrub, at 0.4, 0.7 and 1.5 s. Seven of its nine cases fail without the fix.

**Cost.** A disk that is merely so busy that a read takes 1 s has that chunk rewritten for nothing. If both copies are late on one chunk, it is still skipped, with a warning.

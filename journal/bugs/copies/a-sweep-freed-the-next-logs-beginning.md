# A sweep freed the next log's beginning

**Found by** a check that we added to `TestAnyTwoOfTheCopiesAndTheDeputyServe` for one run: at every step, a log that counts must begin at or below its dropped copy's disk. Two seeds of 30,000 failed it.

**How it shows.** A secondary takes over with a write that the old primary never stored, and with no tail. The old primary can then not take the deputy's log, and the loss of the new one's disk loses the writes since.

**Cause.** An idle secondary frees its tail after a second or two if its primary answers pings. That primary may have restarted, or its disk may hang.

**Fix.** The tail stays if the primary has restarted (`TestASecondaryKeepsItsTailForAPrimaryThatHasRestarted`).

A hung disk had the same effect, and was [fixed later](a-hung-disk-cost-its-copy-the-next-log.md).
The sound rule is to free a tail only on the primary's word, which costs a message for each pause in each unit's writes. The check belongs in the seeded test once that is done.

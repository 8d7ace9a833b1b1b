# An unwritten unit looked like a replaced disk

**Found by** an independent tester (a model), once, on real processes.

**How it showed.** A server returned with its disk untouched after `disk-lost`. Of one unit, `status` said that "its present disk has nothing of them".

**Cause.** The note is given for a quarantined copy with no chunks and no head. `disk-lost` quarantines every current copy, also of a unit that was never written. A simulation gives the note for each such unit, and the written copy is intact. The tester's lab was not kept, so that it had this cause is an inference.

The note implied that data lay on another disk. It also offered `discard-aside` for the whole server, which would have destroyed the copies with data too.

**Fix.** The note names both causes, and offers that command only if every quarantined copy on the server is empty.

**Rejected.** Telling the two causes apart. The log does not mark a server that returns on an empty disk. Nor does an empty partner prove anything, since the quarantine exists for the writes that the partners may lack.

**Test.** `TestAnUnwrittenUnitIsNoSignOfAnotherDisk`.

# A copy that had just been counted kept no tail

**Found by** seed 246 of `TestAnyTwoOfTheCopiesAndTheDeputyServe`, as that test was written.

**How it showed.** A refilled copy was counted, its primary crashed with a write in flight, and the copy took over with a deputy. When it was lost in turn, the old primary could not take the log.

**Cause.** The copy kept no tail until it had heard that it counts. So the log began after a write that the old primary lacked.

**Fix.** Every copy keeps its unagreed changes, unless it writes to one disk. By reading, a secondary also freed its tail while a primary with a hung disk still answered pings. A gateway's hint now puts that off.

**Test:** that seeded run.

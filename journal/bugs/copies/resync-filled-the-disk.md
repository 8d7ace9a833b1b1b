# A resync filled the disk before it sent the trims

**Found by** an independent tester (a model), on real processes.

**How it showed.** While a server was away, a client trimmed 300 MiB and wrote as much at lower offsets. The server's disk of 512 MiB filled on its return, and the unit stayed on one copy.

**Cause.** Chunks went in order, and the first that found no room ended the session.

**Fix.** The comparison also says how many blocks each of the learner's chunks takes. Those that will shrink go first, whether they were trimmed whole or in part.

**Test.** `TestAResyncFreesRoomBeforeItTakesAny`.

**Cost.** Up to 3 KiB more in the comparison of each GiB that differs.

**Rejected.** Stopping a stale copy when its disk counts as full. Writes that need room are refused from then on anyway, and a copy that fits in the margin would never become current.

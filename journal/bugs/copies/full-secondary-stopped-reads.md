# With no leader, a full secondary stopped reads

**Found by** an independent tester (a model), by reading, and then another on real processes.

**How it showed.** The managers had no quorum, and a secondary's disk was full for 2 s. The unit gave `EIO` for everything until a leader was back.

**Cause.** The refusal closed the session with unequal heads, which only the log can mend.

**Fix.** The secondary keeps the change, and offers it to its store at each tick. The session stays open, so reads are still confirmed.
A primary also refused reads once a follower's disk had stopped. Reads need only the follower's word, so they now go on.

**Test.** The transcript `fit-to-be-alone`.

**Cost.** With no leader, later writes to that unit wait for room or fail at the deadline, and so do reads of the blocks that they cover. The secondary holds those writes in memory.

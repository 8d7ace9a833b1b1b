# Realigning filled a server, and its units stayed on one copy

An independent tester (a model) found it on real processes, in [a fix](a-half-filled-copy-showed-a-deleted-snapshot.md) that had not been released.

**How it showed.** A server is 82% full, and down during a rollback. Its units then need half the room. The resync filled it, and made no more progress.

**Cause.** Each MiB first gets the chunks that the primary has, so 32 MiB for each unit were added before any went. After the refusal, the next session again began with an addition.
The fix had reckoned with one unit, and with a session that does not end.

**Fix.** A learner that has missed the last rollback first carries it out, which frees what was discarded. And each session first sends whatever frees room and has its turn. So room for one chunk is enough to go on.

**Test.** `TestACopyThatMissedRollbacksNeedsNoRoomForBothFormsOfItsUnit` fails in both its cases without the fix. The tester's script passes in both its forms.

**Cost.** One more walk through the list of columns. A learner that runs out of room loses a second each time.

# A restore succeeded though its writes had been given up

**Found by** an independent tester (a model), as a suspicion. The test then showed it on a lab.

**How it showed.** A restore wrote to a unit's only copy. After its last write that server stopped, and an operator ran `accept-loss` for the stale copy. The restore renamed the volume, and reported success.

**Cause.** An accepted loss shuts a volume's clients out, but a client learns that only from its next request.

**Fix.** Before the rename, the restore looks for an acceptance of one of its units among the decisions since it began. Run again, it mends the content. It looks once more afterwards, and then says to delete the volume.
A condition on the rename would leave no such moment, but needs a new field in the log. Reading the volume back would double the time, and leave the same gap after the last read.

**Test.** `TestARestoreWhoseWritesWereGivenUpIsNoSuccess`.

**Cost.** Two questions to the managers.

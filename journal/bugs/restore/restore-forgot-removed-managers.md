# A restore forgot which managers had been removed

**Found by** a developer (a model), by reading.

**How it showed.** After a restore on to one new manager, commands were refused if `cluster.toml` named no cluster and still listed a former manager: that one passed for another cluster's.

**Cause.** Only the Raft roster had the former managers, and a restore begins a new roster.

**Fix.** From level 9 the log's state, which is what a backup holds, lists the last 64 managers to have left. Those that the restore itself replaces are among them.

**Test.** `TestARestoredClusterKnowsItsRemovedManagers`. A manager that was both added and removed since the backup is still a stranger, and the refusal says what to do.

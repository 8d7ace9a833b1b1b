# A relief waited for unreadable entries that its copy had

**Found by** a model, which left a failing test.

**How it showed.** A dropped copy takes the whole log and restarts. The log's last entries then cannot be read. The copy never takes over, and `status` says only to wait.

**Cause.** A restarted copy reads those entries again, to begin its own deputy's log with them. It asked until that worked, since the old primary could otherwise not have used the next log at all.

**Fix.** It goes on at the first failed read. The old primary can now [salvage](../../design/salvaging-a-log.md) a log that begins above its disk.

**Test.** `TestACopyThatHasTakenTheLogRelievesThoughItsLastEntryCannotBeRead`.

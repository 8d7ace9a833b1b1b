# A primary stored a write that its secondary held back

**Found by** a developer (a model), by reading, while [making the question behind a change the usual path](../../design/both-disks-sync-at-once.md).

**How it showed.** In the replica's test world, a secondary's disk was full just as a write arrived, and had space again when it confirmed its session. The primary stored the write, which the secondary had only in its session's memory.
Had the secondary then taken over, it would have thrown that write away, and the old primary could not have taken the deputy's log. It was not seen on real processes.

**Cause.** The primary inferred from the flag for a full disk whether the secondary's store had taken the change. That flag is the whole server's, and as of its last reply.

**Fix.** From level 9 the answer says whether the session keeps any change. Below that level the flag is all that there is.

**Test.** `TestAPrimaryDoesNotStoreAWriteThatItsSecondaryHoldsBack`.

**Cost.** One more value in the reply to a confirmation.

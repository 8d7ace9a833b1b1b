# An incomplete copy from before the upgrade read as zeros after a restore

**Found by** reading [the earlier fix](incomplete-copy-passed-for-whole.md), and shown in the simulation.

**How it showed.** A copy was incomplete and set aside, as c42e6f0d stores that. After a restore with no catalogs and `use-aside`, a block that it had lost read as zeros.

**Cause.** A copy got its mark only with a write, and one that is set aside takes none.

**Fix.** A replica stores the mark as soon as its record shows the loss, and moves no head for that (`replica/loss.go`). This covers idle, stale and replaced copies too.

A restore takes the mark's epoch for an acceptance. The unit's last acceptance would be wrong there, since that is the one which passed this copy over. So the mark has the copy's own first term.
A stale copy whose first term is from before the loss is left alone: it may be the whole one.

**Tests.** `TestLostBlocksStayErrorsInACopyThatWasSetAsideBeforeTheUpgrade` and `TestLostBlocksStayErrorsInCopiesThatWereIdleSinceTheUpgrade` read zeros without the fix.

**Cost.** One sync for each such copy, once. A disk that never runs under this release while the log has its record gets no mark: nothing is left to take it from.

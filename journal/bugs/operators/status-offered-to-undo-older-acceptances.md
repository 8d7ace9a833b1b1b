# `status` offered to undo older acceptances as the way back

**Found by** an independent tester (a model), who followed the runbook in a lab. The fix that added those notes caused it, and no release had it.

**How it showed.** After comparing a returned disk, the operator ran every note that began "To change back", as the runbook allowed. One undid an earlier `accept-loss`, and the next step discarded the writes made since.

**Cause.** Every unit's last acceptance had the words that `use-aside` prints, however old it was.

**Fix.** Each note now begins with the decision that it undoes, and says that later writes are set aside. The runbook says to run only those of its own step. Showing only the latest decision was rejected, since two volumes may be compared at once.

**Test.** `TestStatusNamesTheOneCopyThatUndoesAnAcceptance` checks the words. Nobody has followed the new text.

**Cost.** None.

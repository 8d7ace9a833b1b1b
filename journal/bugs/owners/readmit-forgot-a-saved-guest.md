# Readmitting a tool forgot a saved guest with its tag

**Found by** an independent tester (a model), by reading. The author of the fix (a model) showed it on real processes.

**How it showed.** A tool lost its connection, and a guest with its tag wrote and was saved. The operator readmitted the tag for the tool, which wrote. The guest was resumed, and overwrote that write from its old cache.

**Cause.** `volume readmit` forgot every lost connection of the identity that had no start. A guest's goodbye counts as a lost connection, and gives its start up.

**Fix.** It keeps a guest that is neither outdated nor barred. Nothing had shut that guest out, so the operator's word was not about it.

**Test.** `placement` `TestReadmittingAToolForgetsNoSavedGuestOfItsTag`, and `TestAGuestThatAReadmissionKeepsStartsAgain` for the other side. On real processes the write was lost before, and the guest's is now refused.

**Cost.** Such a guest needs `volume readmit` once another has written, as it does with no earlier readmission. No format changes.
A guest that is itself outdated or barred is still cleared with the rest of its identity.

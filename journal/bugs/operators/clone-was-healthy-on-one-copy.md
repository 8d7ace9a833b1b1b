# A clone was called healthy while its data was on one copy

**Found by** an independent tester (a model), on real processes.

**How it showed.** A clone had written nothing, and one of its parent's servers was killed. The page and `volume list` called the clone healthy, and the incident left it out.

**Cause.** Availability followed a clone's unit to the units that it inherits from, but the count of copies did not.

**Fix.** A volume's counts use `FewestCopies`, the lowest count along that chain, which has five units at most. `volume show` says which units inherit from too few copies. The cluster's totals stay as they were, since they count what must be repaired.

An incident keeps the lowest exposed index of each volume, and then makes one pass over the volumes for all faults. A clone inherits its ancestors' first units, so that index is enough.

**Rejected.** `WithClones` for each fault would pass over all volumes once for each stale server, and would name clones that do not reach the exposed unit. Asking servers what a clone has overwritten would be exact, but needs a new report, from servers that may be down.

**Cost.** A clone that has overwritten a whole unit is still counted with its parent, until it is flattened.

**Test.** `TestACloneIsSaidToBeOnOneCopyWithWhatItInherits`.

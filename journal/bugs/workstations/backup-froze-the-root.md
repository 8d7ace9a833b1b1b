# The backup recipe froze the workstation's own disk

**Found by** an independent tester (a model), with the volume connected and not mounted.

**Cause.** `fsfreeze` freezes whichever file system has the folder. The copy then blocked on its own output.

**Fix.** Both recipes that freeze begin with `mountpoint`. The backup also overwrote the last image as it began, so one that failed left none. It now writes a new file, syncs it, and renames it.

**Test.** `TestWorkstationKeepsItsFiles` runs both recipes on a workstation that has nothing mounted.

**Cost.** Room for two images. Users must change their own copies of the recipe.

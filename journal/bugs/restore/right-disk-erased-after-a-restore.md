# The right disk was erased after a restore on an old one

**Found by** an independent tester (a model), by using the operator's tools on real processes.

**How it showed.** A server ran on an old disk during a restore, so its only copies waited. Started on the right disk, it deleted those that the restore had placed elsewhere.

**Cause.** The right disk counted as merely old, and the first delta did not list those units.

**Fix.** See [Deleting by absence](deleting-by-absence.md): a disk that missed the restore has its copies set aside.

**Test.** `TestRightDiskIsSetAsideAfterARestoreOnAnOldOne`. With one unit it passed on the old code, since the restore happened to choose that server. It now has twelve.

**Cost.** Those copies take room until they are discarded.

# A `kept-*` file was deleted during a look at the other history

An independent tester (a model) suspected it by reading the server. The simulation showed it.

**How it showed.** A server has a `kept-*` file for a block that no current copy can read, and is drained of that unit. `use-aside` goes to the unit's other history, and the server is given its second copy.
The file was deleted. After changing back the block gave `EIO`, and the file that might have mended it was gone.

**Cause.** `needless` (`server/kept.go`) asked only whether the server can read the range from a current copy. A file did not say which history it was from.

**Fix.** The name has the unit's `Accepted`, and only a copy with the same one can make the file needless.
Keeping files only while a copy is set aside was not built: discarding that copy would then give up a file that the operator was never asked about.

**Test.** `sim` `TestAKeptFileOutlastsALookAtTheOtherHistory`.

**Cost.** After any accepted loss, also after changing back, an operator has to delete the unit's older files. No release wrote such files, so there is nothing to migrate.

**A suspicion that was wrong.** The same tester thought that an incomplete unit's absent chunk would read as zeros, and so make a file needless. `readDisk` gives an error for it.
`TestAKeptFileOutlastsTheAcceptanceOfAnEmptyCopy` passes with and without this fix.

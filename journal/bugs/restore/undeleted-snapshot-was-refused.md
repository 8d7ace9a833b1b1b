# After a restore, a snapshot that had been in the trash was refused to every reader

**Found by** an independent tester (a model), on real processes.

**How it showed.** A snapshot had a reader, and its volume was deleted and undeleted. After a later restore of the managers, each new reader was told that it "may have been reading an earlier snapshot of that name".
There was none. A rename and its undoing did the same.

**Cause.** The deletion [tells every catalog](restore-forgot-snapshots-readers.md) that `VOLUME@SNAPSHOT` is vacated, and a server keeps that until its next full delta.
A restore took each such name for a snapshot unlike any other.

**Fix.** From level 9, a vacated name has the ID of the snapshot that was read by it, if there was only one. A restore refuses any other snapshot of that name, as before. Two IDs for one name count as none.

**What was rejected.** A restore could ignore the names under a volume that exists. But vacated names have no dates, so a volume's description may be older than the life of a namesake whose reader is still there.
The ID needs no order.

**Test.** `TestARestoreRefusesASnapshotThatIsBackUnderItsNameOnlyIfAnotherWasReadByIt` fails without it.

**Cost.** A job that makes, reads and deletes a volume under one name now adds a name to each catalog every time, until that server's next full delta. A job that uses new names always did.

**What is left.** The readers are still restricted if the deletion came before `upgrade finish`. They can also be if another volume had the name meanwhile, since a description lists its retired names with no IDs.

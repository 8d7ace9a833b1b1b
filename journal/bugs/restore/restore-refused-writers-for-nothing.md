# A restore refused writers for nothing

**Found by** an independent tester (a model), on real processes.

**How it showed.** A client that had been readmitted since the backup was the owner, and read-only. And after two restores no plain client could write to a volume that was never written.

**Cause.** The backup's roster outlived the readmission. And the head that a resync leaves was taken for a write.

**Fix.** A description names a last writer only if [nothing is held against it](restore-cleared-an-outdated-last-writer.md), so the restore drops what the older roster holds. A write is known by data or a generation.

**Test.** `TestARestoreKeepsTheReadmissionOfTheLastWriter`, `TestTheHeadThatAResyncLeavesShutsNoClientOut`.

**Cost.** None known.

**What failed, and what is left.** Counting a unit that waits as written shut every client out of a volume of which no data had been found, so that was taken back.

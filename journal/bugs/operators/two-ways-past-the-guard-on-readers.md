# Two ways past the guard that keeps a reader from becoming a writer

**Found by** an independent tester (a model), who tried that guard in a lab.

**How it showed.** `--remove intern --add-writer @staff` let the intern write with no `--let-write`. And `--writers @staff` gave no warning if it had to repeat its call while servers restarted.

**Causes.** Every member of an added group counted as meant to write. The warning compared the lists with the log's, which by the repeat were the new ones.

**Fix.** A group does not speak for a member that the same command removes. The leader remembers what its last 64 such calls dropped, and the command warns even if it ends as pending.

**Tests.** `TestARemovalThatLetsAReaderWriteMustSaySo` and `TestARepeatedChangeOfListsStillSaysWhoCanWrite`.

**Cost.** None. A change of leader between two attempts [still lost the warning](a-new-leader-lost-the-warning-about-a-reader.md).

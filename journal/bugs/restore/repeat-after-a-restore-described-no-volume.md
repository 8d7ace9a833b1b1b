# A repeat after a restore described no volume

Found by an independent tester (a model), on real processes.

**How it showed.** A volume was made with a key after the backup, and destroyed. After a restore, the repeat got 200 with no name and a size of 0. Had the volume grown instead, the repeat gave the new size.

**Cause.** The catalogs kept only the volume's ID with each key, and the restore looked the rest up.

**Fix.** They also keep its name, its sizes and whether it is shared, as the answer gave them. The test is `TestARepeatAfterARestoreDescribesTheVolumeAsItWas`.

**Cost.** About 20 bytes and the name for each of 4,096 keys, in every catalog. No release has stored those keys.

**The access lists** in such an answer were the volume's at the restore, or empty if it was gone. The answer to any command from before a restore now leaves them out (`TestARepeatAfterARestoreLeavesOutTheAccessLists`).
Keeping them was weighed, and not built. Each of 4,096 answers can list 1,024 entries, every server rewrites its catalog whole, and a restore gathers all catalogs. It would take lists that answers share.

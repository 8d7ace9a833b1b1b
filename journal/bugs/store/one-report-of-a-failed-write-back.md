# The disk in memory reported a failed write-back to only one descriptor

**Found by** `TestCrashes/3`, which failed once: "unit 0 is in none of its 6 allowed states". Many more runs of that seed passed.

**How it showed.** With a lost write-back in every life, 4 of 2,500 seeds failed. Acknowledged blocks were unreadable, and each time a staged write had been the one to meet the error.

**Cause.** The test's disk, and not the store. It reported the error once for each file. A staged write took it, and a checkpoint that was running synced without one and dropped the journal.
Linux reports it to every file description that was open (`Documentation/filesystems/vfs.rst`), and staged writes have their own.

**Fix.** `disk.Mem` now does the same. The same 2,500 seeds then passed. The first failure left no details, so that it had this cause is likely but not shown.

**Test.** `TestACheckpointHearsOfALossThatAStagedWriteHeardFirst`, which fails on the old disk.

# A server that restarted on a full XFS did not serve

**Found by** an independent tester (a model), on real processes. c42e6f0d has it too.

**How it showed.** Another program kept the disks full, and the servers were stopped and started in order. Each spent its whole ballast, and then waited before it joined. Reads gave `EIO` until room was freed.

**Cause.** Each start wrote `boots` and `boots.copy` as new files. XFS wants some hundred KiB free to create one, and the other program raced the store for each cut of the ballast.

**Fix.** Each of the two keeps a spare, which is overwritten and swapped in, as the manifest's is. All three share that code. c42e6f0d takes a spare for its own temporary file, so no level is needed.

**Test.** `TestAStartAndAStopAreRecordedWithoutNewRoom` fails without the fix, and so does the tester's script.

**Cost.** Two more files of one block. The first start after the upgrade creates them, [if it can](the-first-start-of-an-upgrade-needed-new-files.md).
The catalog is still written as a new file. By reading, on such a disk the server warns that it cannot save that.

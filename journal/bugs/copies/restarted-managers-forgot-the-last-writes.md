# Restarted managers forgot the last writes

**Found by** a reviewer (a model), who noted that one of the fault model's limits was no limit: managers that merely restart could have kept their receipts.

**How it showed.** A client writes, and within about 0.4 s every process is killed. The unit's servers return on disks from before the write. A read then gave the old data, and nothing warned of it.

**Cause.** A manager kept receipts in memory until the leader's next batch of floors was committed. It saved them only while its log did not work, and then every 200 ms.

**Fix.** It [writes each receipt's head to a file](../../design/receipts-on-disk.md) before it answers the round, and syncs that a moment later. Its next process takes the heads as floors, so the old disks' unit stops.

**Test.** `TestManagersThatAreKilledAsAWriteIsAnsweredRememberIt` and `TestManagersThatLosePowerSoonAfterAWriteRememberIt`. Both read old data, for a pair and for an only copy, if the files are not read back.

**What remains.** A loss of power within about 10 ms of the write, and writes that go on without the managers.

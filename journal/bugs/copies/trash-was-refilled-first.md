# The trash was refilled as early as volumes in use

Found by an independent tester (a model), on real processes.

**How it showed.** A server came back on an empty disk. A volume with 4 s of data stayed on one copy for 29 s, until nearly all the trash had been refilled.

**Cause.** Only the managers' moves knew of the trash, and a resync is started by its primary. That ran up to 256 to each server, oldest first, at equal shares.
The line looked like the whole cause, but the tester's 28 units never waited in it: they shared the budget.

**Fix.** The pacer has three ranks where it had two: units in use on one copy, those in the trash, and moves. A copy gives way to higher ranks as moves always did, so it still makes progress.
The trash also has its own line, so that it cannot take all 256 places. The tester's case now takes 6 s.

**Cost.** Up to 512 jobs can run between two servers. Each sender orders only its own copies, and a chunk that has begun is finished. A resync that already waits in a line stays there if its volume is deleted or undeleted.

**Test.** `TestAVolumeInUseIsRefilledBeforeTheTrash` has a volume in use with 8 s of data. That took 72 s, with few units in the trash or many. It now takes 8 to 29 s, by how many chunks of the trash began first.

# A hung disk counted as a shard, and stalled the repair of others

**Found by** an independent tester (a model), with a FUSE disk under real processes.

**How it showed.** With one disk hung, `maintenance on` took a rack with three more shards, and a read gave `EIO` after 120 s. `disk-lost` gave up three working disks. And an emptied disk's shard of 16 MiB took 613 s to rebuild.

**Cause.** A server said what shards and rows it had from memory. A step then read from it, and waited for as long as it answered pings.

**Fix.** A server shows its shards only after it has read one label from the disk itself. Its verdict on the disk would not do, since nothing reads an idle archive. It lists no rows while its disk is hung, and a step whose read or write is a second late asks for that list, and gives the shard up if it is refused. A plain time limit would not do, since a budget may hold an answer back for minutes.

**Tests.** `TestNoGuardCountsTheShardOfAHungDisk`, `TestAShardIsRebuiltRoundAHungDisk`.

**Cost.** One read of 4 KiB on each server for each guard, and for each deletion of surplus shards.

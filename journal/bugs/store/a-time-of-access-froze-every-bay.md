# A time of access froze every bay of a process

**Found by** a new tester (a model), by reading `readCached` and hanging a real ext4 disk under a process with several bays.

**How it showed.** A client read a cached block from the hung disk. Some seconds later the whole process stood still, all its servers went `down`, and a healthy bay's unit gave `EIO` once its partner died. No data was lost.

**The cause.** A read from the cache is a raw `preadv2` with `RWF_NOWAIT`, which Go's scheduler does not see. `cachestat` had shown that the data was cached.
But under `relatime` the read also sets the file's time of access, and ext4 waits for the inode's block or for its journal. The thread could not be preempted, so the next collection never ended.
Our test hung a disk through FUSE, which refuses `RWF_NOWAIT`, and so never made that call.

**The fix.** A bay opens its files with `O_NOATIME`. An ordinary system call would have kept the collector going, but the read is made on the goroutine of a link that all the bays share, so they would still have stopped.
A process with one disk is left as it was. It has nothing else to serve, and `O_NOATIME` refuses files that another user owns, which work there today. [That was wrong.](a-time-of-access-froze-a-slow-server.md)

**Test.** `TestAReadLeavesTheTimeOfAccessAlone`. In the tester's script, only the hung disk's server now stops.

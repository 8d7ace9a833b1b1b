# A time of access froze a server whose disk was slow

**Found by** a new tester (a model), on ext4 with default mount options, while it tried the fixes for slow disks. Release dae66154 has it too.

**How it showed.** All disks took 0.5 s to flush, under light reads and writes. Healthy servers answered nothing for 250 to 500 ms, were marked down and lost their copies, again and again. It did so in three runs of three, and in none with `noatime`.

**The cause.** It is [that of the bays](a-time-of-access-froze-every-bay.md): a read from the cache sets the file's time of access, and waits for ext4's journal in a call that Go's scheduler does not see.
We had fixed only the bays, since a process with one disk "has nothing else to serve". It has its pings to answer, and those are what tell a slow server from a dead one. No simulation could show it, since their disks have no kernel.

**The fix.** Every data file gets `O_NOATIME`. It is set with `fcntl` after the file is open, because `open` would refuse a file that another user owns. Such a file keeps the old behaviour.

**Test.** `TestAReadLeavesTheTimeOfAccessAlone`. The tester's script now shows no freeze, and no drop.

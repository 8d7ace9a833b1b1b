# A slow server got no verdict, or a wrong one

**Found by** the project's own labs and simulations. Each test failed in 20 runs of 20.

## A disk among modest ones

`TestASlowDiskAmongModestOnesIsNamed`: one disk syncs in 400 ms, and the others in 20.

**Cause.** A witness had to sync in 12 ms, so that one checkpoint among equally slow disks blames nobody.

**Fix.** Once the doubtful disk has been behind for 3 s, a witness has the whole allowance of 25 ms. It must still do ten times the work, and must not have paused itself.

**Cost.** A disk that stands still for over 3 s among modest ones is now dropped as slow, where it was dropped as stalled up to 4.5 s later.

## A disk that is slow only for reads

`TestADiskThatIsSlowOnlyForReadsIsNamed`: every read takes 0.2 s.

**Cause.** Only writes raised a doubt, and trials only wrote.

**Fix.** A read of over 0.1 s has the server read a block of its own, past the cache. If that is as slow for 3 s, and the disk does little else, its partners are given a trial of reads.
We did not judge by the clients' reads, since one bad sector or a deep queue makes those late too. `TestADiskThatIsBusyWithReadsIsNotNamed` has the queue. Nor by stored blocks, since a server that has been emptied has none, and would come back untested.

**Cost.** While reads are late, a synced block and up to 64 reads, at first every 0.1 s and then every 5 s; not measured. This was run in simulation only.

**What remains.** A disk that also finishes over 20 requests a second is not named, nor one that has the block in a cache of its own.

## A narrow port

`TestAServerBehindANarrowPortIsNotCalledDown`: one port passes 128 KiB/s.

**Cause.** The verdict came 65 ms after the port narrowed. Its first packet took 125 ms, so nothing could have told it from a dead machine.

**Fix.** The partners of a machine from which nothing comes still go on alone at once, which is right in both cases. The verdict waits for 750 ms more of silence. `TestASilentMachineIsCalledDownWithinASecond` checks that it comes.
Waiting with the approval too would have made clients stall that long at every loss of power.

`TestDropoutsAsAMatterOfCourseEarnPatience` had wanted one `down` from six dropouts of 140 ms. It now wants none, and approvals against the first server only.
`TestDeadServerIsWitnessedInOneEntry` keeps its limits for the approvals, and wants the verdict in one more entry. `TestNewsOfAFailoverWaitsUnlessThereIsOther` keeps its times, counted from the verdict.

**Cost.** `down` comes 0.75 s later after a loss of power or a cut, in a log entry of its own. On real processes, in one trial on a loaded machine, a rack that was cut off stalled clients for 120 ms, and was called `down`.

**What remains.** Such a server was named `slow` within the test's 10 s in 5 runs of 8. In another 8 runs, of 30 s, it was named in 2. We think that a server with no copy to serve raises no doubt of its own, while the leader takes under 32 KiB in 0.1 s for no evidence. No fix was tried, and the test excuses that.

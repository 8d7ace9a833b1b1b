# A resync got an eighth of its link beside throttled writers

**Found** by the project's own simulation, as we ran every test over and over. `TestResyncEndsThoughWritersOutrunTheLink` failed now and then. Its resync took 8.2 to 9.0 s against a limit of 9, and as long at c42e6f0d.

**Cause.** Throttled writers keep 4 MiB of forwarded writes on the link, and a chunk waits behind them twice. The ports' window allowed for that backlog, but the disks' stayed at two chunks. So the resync settled at 13% of the link, where it is meant to keep a quarter.
Its claim could not grow, since that grows only while the ports' window is what holds it back.

**Fix.** The disks' window follows the forwarded writes as the ports' does, which here makes three chunks.

**Test.** The same one. It now takes 7.0 to 8.0 s in 40 runs.

**Cost.** The throttled writers' longest wait was 300 to 400 ms in 30 runs, and is now 400 to 600 ms in 7 runs of 40.
[A window twice as large](../copies/writers-outran-a-copy.md) had once made `TestThrottledWritersDoNotWaitForALearnerThatHasGone` fail, so we ran that 200 times on each side. Its longest wait was 500 ms before and 480 after.

# Large writes fail on evenly capped disks

**Open.** **Found by** an independent tester (a model), on real processes, while looking for harm from [the fix for a stuck write](../copies/one-stuck-write.md). The build before that fix does the same.

**How it showed.** Every disk was capped at 2 to 7 MiB/s, and clients overloaded them with writes of 1 MiB. At 2 MiB/s, 14 runs of 30 gave `EIO`, and 23 dropped a healthy copy. At 8 MiB/s and above none did.

**Cause.** Not confirmed. Many writes share the disk at once, so it may finish nothing for over 3 s, and look hung.

**Why it is open.** It was found too late, and no fix was attempted.

**Test.** `sim` `TestLargeWritesToEvenlyCappedDisksOnlyWait` is expected to fail, and showed the bug 10 times of 10.

**Cost.** No fix, so no cost.

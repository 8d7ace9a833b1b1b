# A server accepted file systems that lose synced writes

**Found by** an independent tester (a model), by cutting the power of real file systems' disks under load.

**How it showed.** On one kernel, ext4 with `fast_commit` and btrfs lost synced direct writes at a power cut, also for a program with no Causeway in it. With `fast_commit`, 1.5 MiB of a volume then gave `EIO`.

**Cause.** The store rests on its syncs, and the server asked nothing of the file system but `fallocate`.

**Fix.** A new store is made only on ext4 with a journal and without `fast_commit`, or on XFS without an extent size hint. `--check` says the same. A store that already lies elsewhere may have only copies, so it opens, and `status` names it.
Trials must run on any disk, so `CAUSEWAY_SCRATCH` lists folders whose file systems are exempt, and a lab sets it to its own folder. A setting would not have reached labs whose settings an earlier release wrote.

The superblock is readable only by root. Whether ext4 has a journal is in `/sys`. For `fast_commit` Linux only counts uses, so the server syncs a file with no name three times, and reads the count.
I checked the result on six real file systems: ext4 by default, with `fast_commit` and without a journal, XFS with and without a hint, and btrfs.

After all the changes to the store I cut the power under load again, with no wrong or bad block: 28 rounds on ext4, 21 on XFS and 16 on btrfs, and 48 more on ext4 and XFS after write errors, read errors or a full disk.
With `fast_commit` the third round lost most of a synced chunk, which then gave `EIO`. So a store that stays there is still at risk, and only moving it helps.

**Test.** `TestUnfitFileSystemGetsNoNewStoreAndAnOldOneIsNamed`, on tmpfs. `TestNodeWithoutItsDiskIsRefused` uses tmpfs for its disks, and now declares them scratch.

**Cost.** A server on any other file system cannot start on an empty folder, so a replaced disk must be ext4 or XFS. Where a sandbox hides `/sys` and `/proc/fs`, any ext4 is accepted.

## An old store went on taking new copies

A note in `status` left new data on disks that have lost synced writes. A Join now says that its file system is unfit, and the log drains that server.

Draining always would have stopped every new volume and rebuild in a cluster that is all on ZFS, at its upgrade. So the drain holds only while fit servers remain in two racks.
Deciding that once, at the server's join, would be wrong: in an upgrade, servers that have yet to start look fit. So each join and removal decides it again, and ends the drains that it began.
A state of its own, beside draining, would have needed its own moves, status and override. As a drain it has them, and `node undrain` lasts.

The tests are `TestAnUnfitServerIsDrainedWhileTwoRacksAreFit`, and the one above on real processes, which now waits for the server to empty.
The cost is that copying. With fewer than two fit racks, unfit servers still take copies.

## The drain kept units on one copy

At first a dead server still counted as a fit rack. We upgraded a lab of b302a5a5 with two racks on ext4 and two on btrfs, and then declared one ext4 disk lost.
All 16 units stayed on one copy beside two empty servers, no volume could be made, and `status` did not offer `node undrain`.

A server that is down, or whose disk is lost, no longer counts, and the log decides again whenever that changes. So the drain pauses, the rebuild uses the unfit servers, and the drain resumes when a fit one returns.
That now happens at any reboot, so an operator's undrain must outlast it. The test is `TestAnUnfitServerTakesCopiesWhileAFitRackIsOut`.
The other option was to let the planner use a drained server as a last resort. Each place that chooses a server would have needed that exception.
Fit servers that are full, slow, blamed or in maintenance still count. There a rebuild waits for `node undrain`.

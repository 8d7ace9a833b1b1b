# A stop missed loop devices and programs that had the device open

**Found by** an independent tester (a model), on real systemd in an emulated guest.

**How it showed.** A volume was mounted with `mount -o loop`. Its unit's stop reported success, left the mount, and lost an unsynced file. The hand-over also went on while a program had the device open.

**Cause.** `nbd-device` knew only what `lsblk` lists, and exclusive claims. A loop device and an ordinary open are neither.

**Fix.** A stop unmounts and flushes loop devices before what they lie on. A device is in use while a loop device or a process has it, or a partition of it, open. udev does not count, or its probes would make a hand-over refuse by chance.
Device files of another name came [later](stop-missed-another-name.md).

**Twins, by the tester's reading.** Each was then shown with stand-ins for the system's programs, and not in a guest.

- Without perl, every device counted as unclaimed. Now it counts as claimed.
- After an abort, another volume could take the device while the stop slept, and was then unmounted. The stop now checks the connection before each step.

**Test.** `packaging` `TestAStopUnmountsALoopDeviceOnTheVolume`, `TestAStopFlushesABusyLoopDeviceBeforeTheVolume`, `TestAVolumeIsInUseWhileAnythingHasItOpen` and `TestAStopLeavesAVolumeThatTookItsDeviceAlone`. The tester's script passes in a guest.

**Cost.** Each stop reads the names of all open files. If a program or a loop device keeps the device open, the stop waits a minute and then reports failure, as for a busy mount.
So does an idle loop device that `losetup` left set up, although its files were saved. A tester measured 129 s for that under emulation, where the stop had taken 5 s and lost the file.

# Interrupting a program as it saved killed the mount

An independent tester (a model) stopped a `dd` on the manual's mount, in an emulated guest with Debian's Linux 6.12. The cluster was healthy. The kernel logged "Double reply" and dropped the
connection for good, ext4 aborted, and files that were not yet synced were lost. A SIGTERM during an fsync repeated that at the first save, 3 times of 3.

**Cause.** We did not trace the kernel, but the signs match the Linux bug that its commit 8337b029f788 mends. A signal interrupts the sending of a request, and the driver queues it again.
An I/O scheduler then gives it another tag, though the header has gone out with the first. `attach`'s Unix socket has a small buffer, so most large sends wait and can be interrupted.

**Fix.** `nbd-device` turns the scheduler off, and a request then keeps its tag. No server can help: it must echo the tag that it was sent.

**Test.** `TestADeviceIsConnectedWithNoScheduler` checks the setting. The tester's guest served 16 interrupted saves of 16 with it.

**Cost.** The kernel merges and sorts fewer requests, which was not measured, on every NBD device that was free. People who run nbd-client themselves must make the setting, as the manual says.

**What failed.** We first turned the scheduler off before making the device's link. Another independent tester (a model) showed that the change waits for udev's first read, and so for a whole outage.
If `attach` died meanwhile, `abort` found no link and the units hung for ever. The link now comes first: `TestADeviceCanBeAbortedWhileItsSchedulerIsTurnedOff`.
The device's unit then still waited for that read, and the guests' test of an early boot failed. So free devices now lose their schedulers before one is connected.

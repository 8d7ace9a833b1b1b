# A disconnect that waited for a full socket held up every volume

**Found by** an independent tester (a model), on real systemd in an emulated guest.

**How it showed.** A volume had large writes under way in an outage, and was stopped or aborted. No other volume on that workstation could connect until the outage ended.

**Cause.** `nbd-client -d` makes the kernel send a goodbye on the device's socket, under the one lock of generic netlink. If the socket is full, it waits with that lock.

**Fix for a stop.** If requests are under way, the stop first sends a goodbye with the ioctl `NBD_DISCONNECT`, which waits without that lock. `nbd-client -d` comes after it.
The first version closed the device in between. But after a goodbye each open reads the partition table, and a close can wait behind such a read, so the script keeps it open.
Waiting for the requests to end was not taken: on a dead connection they never do, and the disconnect is what fails them.

**What failed for `abort`.** It must end the socket first. In a guest, `ss -K` with the gateway's address did that, and the abort ended at once. But it ends the other volumes' connections to that gateway too.
No process holds the socket, so nothing says which is this volume's. `ss` cannot select it by the unit's cgroup either, since systemd has removed that by then.
The ioctl does not suit `abort`, by reading: it needs the device opened, and an open can wait behind the very requests that `abort` is there to end.

**Fix for `abort`.** The cgroup still exists while `connect` runs, so that records the socket's two ends and its cookie. With requests under way, `abort` destroys that one socket, if the cookie still matches: the port may have been reused.
That serves TLS too, whose helper ends with its socket. A Unix socket cannot be destroyed from outside, so there `abort` kills the volume's `attach`.
Such an abort sends no goodbye, so the workstation stays the owner. It still waits without iproute2 5.9, cgroup v2 or `CONFIG_INET_DIAG_DESTROY`, or for a connection that the package's unit did not make.

**Test.** `packaging` `TestAStopWaitsForAFullSocketOutsideTheKernelsLock`, with stand-ins. `guest` `TestAnAbortBehindAHungGatewayHoldsUpNoOtherVolume`, on a real kernel: plain, with TLS and through `attach`.
The tester's script for a stop proves little now, because the stop first waits a minute for the writing program. So it was also run with the other volume started only once the stop had reached its goodbye, with that wait cut to three tries.

**Cost.** A stop with requests under way says goodbye twice, and the kernel may log that the second could not be sent.

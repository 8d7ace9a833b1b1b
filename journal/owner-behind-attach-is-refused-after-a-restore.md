# An owner behind attach was refused after a restore

**Found by** an independent tester (a model), with QEMU on real processes, on `attach`'s socket and its port.

**How it showed.** A guest with a `START` owned an unshared volume, and the managers were restored. Every write then got `EPERM`, though nobody else had written. At a gateway the same guest reconnected and went on.

**Cause.** A restore fences earlier connections. `attach` kept this one open, and QEMU reconnects only when a connection ends.

**Fix.** `attach` hangs up, as [on a shared volume](sharer-behind-attach-never-wrote-after-a-restore.md), if the log says that this very connection is still the owner. The log vets the return.

**What would not do.** Hanging up on every connection that a restore has fenced was built first. It also hung up on a client that had been released with no bar, and on one whose tag had written on another connection. Both have old caches, and the log would not know their returns.

**Tests.** `sim` `TestAttachHangsUpOnAPlainOwnerThatARestoreHasFenced` fails without the fix. `TestAttachDoesNotHangUpAfterARestoreOnAClientThatIsNotTheOwner` fails with the first attempt.
On real processes, `qemu-io` on the socket got `EPERM` before, and now writes through two restores. The port was not run on real processes.

**Cost.** One field in a registration's answer. An owner that does not reconnect loses its connection at that write, where it could still read before. Speed was not measured.

**Its limit.** A connection that was not the owner at the restore still gets `EPERM`, and must connect again by itself.

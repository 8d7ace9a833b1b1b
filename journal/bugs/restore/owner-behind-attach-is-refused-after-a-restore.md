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

## It hung up on an owner that could not return

**Found by** an independent tester (a model), by reading the fix, and then with QEMU on real processes.

**How it showed.** A guest wrote and shut down, and a tool with its tag then owned the volume. After a restore `attach` hung up on the tool, and the log gave its return a read-only export.
QEMU then held writes and reads for its whole `reconnect-delay`. Before the fix it got `EPERM`, and could read.

**Cause.** Being the owner does not mean being let in again. This restore named no last writer. An owner with no tag can never return.

**Fix.** The log answers whether it would admit the return, by the checks that it makes of a new connection, and `attach` hangs up only then. The same rule holds on a shared volume.

**Test.** `TestAttachDoesNotHangUpAfterARestoreOnAnOwnerThatCouldNotReturn` fails without the fix, in both histories. The real tool gets `EPERM` and reads on. A refused return to a shared volume has no test.

**Cost.** Such a client must connect again by itself after `volume readmit`.

# An owner behind attach is refused after a restore

**Open.** No fix has been tried.

**Found by** an independent tester (a model), with QEMU on real processes, on `attach`'s socket and its port.

**How it shows.** A guest with a `START` owns an unshared volume, and the managers are restored. Every write then gets `EPERM`, though nobody else has written. At a gateway the same guest reconnects and goes on.

**Cause.** A restore fences earlier connections. `attach` keeps this one open, and QEMU reconnects only when a connection ends. [On a shared volume](sharer-behind-attach-never-wrote-after-a-restore.md) `attach` hangs up, and the same may work here.

**Test.** `TestAttachHangsUpOnAPlainOwnerThatARestoreHasFenced` is expected to fail. It also shows that a new connection writes.

**Cost.** None, as the product is unchanged.

# A plain sharer behind attach never wrote again after a restore

**Found by** an independent tester (a model), on real processes.

**How it showed.** QEMU had a shared volume open on `attach`'s port, or on its socket with a `START`. After a restore every write got `EPERM`, until the guest was started again. At a gateway it reconnected and went on.

**Cause.** No plain connection gets a new generation after a restore. A gateway restarts for the restore, which ends its connections. An `attach` runs on, so its client had no reason to reconnect.

**Fix.** When the log refuses such a renewal, and there has been a restore since the connection registered, `attach` closes the connection and sends no reply. The log vets the return, as after any lost connection.
To close it at the heartbeat that shows the restore was considered and not built. That would also end clients that only read.

**Test.** `sim` `TestAttachHangsUpOnAPlainSharerThatARestoreHasFenced`. The tester's script failed before, and passes now in both forms.

**Cost.** A client that does not reconnect loses its connection at that write, where it could still read before. Speed was not measured.

**Its limit.** On a volume that is not shared, such a client still got `EPERM`. That was [fixed later](owner-behind-attach-is-refused-after-a-restore.md) for the owner.

# After an upgrade in place, a killed `attach` left its requests hanging

Found by an independent tester (a model), by installing the package over 54d7575's in a guest with a mounted volume, and killing `attach` with a request under way.

The end of `causeway-attach@` aborts the volume's device only if the record of its connection names attach's socket, since the device could be `causeway-nbd@`'s.
The older package kept no record, so nothing was aborted, and the unmount waited for ever.

Without a record, `nbd-device` now asks systemd whether `causeway-device@` holds the volume, and if so takes the connection for that unit's.
The test is `TestTheEndOfAttachAbortsAnOlderPackagesConnection`, with stand-ins for systemctl and nbd-client.

The cost is a call of systemctl, for such connections only. For them, nothing can tell that the device was disconnected by hand and then taken by another program.

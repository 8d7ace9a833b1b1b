# A second socket took the volume from an owner that still ran

**Found by** a tester (a model), on real processes. It is in dae66154 too.

**How it showed.** An owner lost its connection. Another process opened the volume on a second socket with the same credential, and wrote. The owner returned read-only, and lost its unwritten cache.

**Cause.** To the log, any process of the identity may follow an owner that has lost its connection. Only the owner's own socket knew that it still ran.

**Fix.** The log's list of processes has each one's local name. A registration's answer names the owner's, and any `attach` of that host looks whether it has exited.
Having the log refuse while the owner is listed was rejected. Nothing tells the log of an exit until that socket's next handshake, so a crashed program would have kept its volume.

**Cost.** About 60 bytes for each listed process. An owner in another PID namespace counts as running, as on its own socket. It needs level 9, and this release's `attach` on both sockets.

**Test.** `TestAnOwnerThatRunsKeepsItsVolumeFromAnotherSocket`, and the tester's script.

**What failed.** Three stories took a writable export on a second socket as their proof of a fence, and now read the log. A scenario of `outside` had such a socket stand for another machine.
It now checks the refusal first, and then gives that `attach` a boot ID of its own.

A second tester (a model) found that the guard ended once the owner had itself moved to another socket, and not yet written. Its entry then had a new token. The entry now keeps the one under which it owns the volume (`TestAnOwnerThatHasMovedToAnotherSocketKeepsItsVolume`).

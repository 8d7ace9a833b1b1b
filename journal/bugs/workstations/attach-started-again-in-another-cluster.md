# `attach` started again in another cluster

**Found by** an independent tester (a model), from what [an earlier fix](attach-took-either-of-two-clusters.md) had left.

**How it showed.** A cluster was made afresh, with the same credentials, addresses and volume name. A workstation with no `cluster` line in its `cluster.toml` started `attach` again, and was served that volume.

**Cause.** Nothing on the workstation's disk named the cluster.

**Fix.** Without the line, `attach` notes its cluster beside `cluster.toml`, or in its unit's state folder, and refuses another. The message gives the line to add. A new certificate authority starts afresh, so a lab can be made again in one folder.

Requiring the line would stop every mount that lacks it. The credential cannot name the cluster either: the guide issues it before there is one. And the `.writer` file is removed when it is empty, and void after a restart.

**Tests.** `TestAnAttachThatIsNotToldItsClusterKeepsToTheFirst`, on real processes, and the tester's script.

**What failed.** The note first lay beside the socket. The package's sockets are in `/run`, which a reboot empties, and Windows and macOS have none. The user's home was considered too, but many services have none.

**Cost.** Three empty folders. A user who cannot write to `--dir` needs the line.

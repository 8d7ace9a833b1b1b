# `attach` in a container took all processes for one

An independent tester (a model) ran `attach` in a PID namespace of its own. QEMU lost its connection in a restart of `attach`, another process wrote, and QEMU returned and wrote from its old cache.

## Cause

`SO_PEERCRED` gives process ID 0 for a peer outside the namespace. `attach` then treated the client like one on a port, where all untagged clients have one identity.

## Fix

A process's name now also has the inode of its pidfd, which is the same from every namespace, and the namespace from which its ID was seen. So a process is known again even if `attach` has moved into a container
meanwhile, and an ID from another namespace is never taken for one that has ended. Names that earlier releases stored are matched by ID and start time, as before.

Before Linux 6.9 all pidfds have one inode. There an untagged client of unknown process gets a read-only export, and `attach` logs why. That path was not run on such a kernel.

## Tests

`TestAnAttachInAContainerKeepsAnOutdatedProcessOut`, on real processes, and `TestAProcessIsKnownAgainByAnyOfItsNames`.

## Cost

On older kernels such clients need a tag. On newer ones `attach` cannot see them end, so those that leave without a goodbye stay in its file until the host restarts. The file's version is unchanged: a name is free text.

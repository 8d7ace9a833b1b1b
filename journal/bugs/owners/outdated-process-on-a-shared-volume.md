# An outdated process wrote once its volume was shared

An independent tester (a model) showed it with QEMU on `attach`'s socket.

## Cause

On a shared volume all of a socket's processes are one writer, so the log never sees a process's own generation.

## Fix

A volume records the generation at which its sharing last changed. `attach` gives a read-only export to a process that it remembers from before that.

## Tests

`TestAnOutdatedProcessStaysSoOnceTheVolumeIsShared`.

## Cost

A process that had lost its connection at the change must be started again, even if nobody had written. A volume's record gains a field.

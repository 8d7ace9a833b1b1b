# Finished jobs filled a volume's list of processes

**Found by** a tester (a model), on real processes. It was never released.

**How it showed.** Each job of a farm started `attach` on a new socket, read, and stopped. After 16,384 processes, no new one could open the volume on any socket.

**Cause.** Only a later copy of the same socket's file took a process off the log's list.

**Fix.** An `attach` sends its file once more as it stops. That misses one that is killed, or whose client outlives it. So each answer also names up to 128 processes of the host's other sockets, and the next copy says which have exited.
Forgetting the oldest was rejected, since one of those may still run.

**Cost.** One more entry in the log when an `attach` stops, which waits for it for at most 0.2 s. A host that crashes still leaves its last processes listed, until the idle volume is released.

**Test.** `TestTheLogForgetsTheProcessesOfSocketsThatHaveGone`.

## A process was outdated on a volume that it never had

The same tester found this. A socket's path served volume v, and then w. Its file's tokens count as outdated there, and were listed under w, so every socket of the host refused those processes.
The file now has its volume's name, and only tokens of the same name or volume are listed (`TestAProcessOfAnotherNameIsNotListedForAVolume`).

That went too far, as a second tester (a model) saw. Such a process still gets a read-only export of w on that path, and could then write from that cache through a second socket. It is now listed under w before it reads.
Only the token's part of this has a Go test, since a simulated socket has a file for each volume. A script on real processes showed the rest, before and after.

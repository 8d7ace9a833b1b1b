# A primary whose disk had hung could not take the next log

**Found by** a model, by reading, as it fixed [the same for a restart](a-sweep-freed-the-next-logs-beginning.md).

**How it showed.** A primary's disk hangs with a write whose client has gone. Its secondary stores the write, and takes over once the primary is killed. When that one dies in turn, the old primary cannot take the deputy's log, and the unit gives `EIO`.

**Cause.** A secondary frees an idle tail if its primary answers pings. The next log then begins after a write that the primary never stored.

**Fix.** While its last change is not on its disk, a primary asks its secondaries every 400 ms to keep their tails. That is the word which it already had for a stuck disk, with no time in it.

| option | outcome |
| --- | --- |
| The secondary keeps a small tail until the next change. | Rejected on paper. Ten thousand idle units would keep up to 320 MiB. |
| The primary says that all is stored, each time that a unit falls idle. | Rejected on paper. It is the sounder rule, but it doubles the messages of a unit that is seldom written, and gives an idle unit a follower to wait for. |
| The primary speaks only while it is behind. | Taken. It costs nothing on a working disk. If that word is lost for a second while pings pass, the copy must [salvage](../../design/salvaging-a-log.md) the log, and loses nothing. |

**Tests.** `TestASecondaryKeepsItsTailForAPrimaryWhoseDiskHangs`, whose sweeps are now a second apart as a server's are, and `TestAPrimaryWhoseDiskHungWithAnUnawaitedWriteRelievesItsSuccessor`.
That story first passed without the fix, since the simulated power cut had kept the unsynced write.

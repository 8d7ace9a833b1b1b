# A new client of a shared volume's socket got EIO after a release

**Found by** an independent tester (a model), on real processes.

**How it showed.** An idle program stayed on an `attach`'s socket through `release` and `readmit`, `release --no-bar`, a loss and return of access, or `delete` and `undelete`. A new process then got `EIO` for its first write.

**Cause.** All processes on the socket are one writer. The new one joined that writer, which did not know that it was fenced. On a shared volume a write that meets a fence is [never repeated](first-write-to-a-shared-volume-after-a-restore.md).

**Fix.** Before a client joins, the `attach` records its writer with the log, as it does when its address changes. It used to ignore the answer. If the generation is fenced, the next write now asks for another before it is sent.
No write is sent again, and the log still refuses a writer that is barred.

**Tests.** `sim` `TestANewClientOfAFencedSocketWritesToASharedVolume` failed before. `TestANewClientLetsNoBarredSocketWriteToASharedVolume` is a guard. On real processes all four cases gave `EIO` before, and succeed now.

**Cost.** One entry in the log for each further connection to such a socket. If the log hangs, the handshake waits 1 s longer and goes on. Speed was not measured.

**What remains.** A program that stays connected through a release, and writes before any other connects, still gets one `EIO`. `TestAClientThatStaysThroughAReleaseWritesOnToASharedVolume` is expected to fail.

**Not built.** To repeat a write that the `attach` sent only once is not safe: the link and the gateway send it again unseen.

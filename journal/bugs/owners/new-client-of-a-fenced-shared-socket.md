# A new client of a shared volume's socket got EIO after a release

**Found by** an independent tester (a model), on real processes.

**How it showed.** An idle program stayed on an `attach`'s socket through `release` and `readmit`, `release --no-bar`, a loss and return of access, or `delete` and `undelete`. A new process then got `EIO` for its first write.

**Cause.** All processes on the socket are one writer. The new one joined that writer, which did not know that it was fenced. On a shared volume a write that meets a fence is [never repeated](../restore/first-write-to-a-shared-volume-after-a-restore.md).

**Fix.** Before a client joins, the `attach` records its writer with the log, as it does when its address changes. It used to ignore the answer. If the generation is fenced, the next write now asks for another before it is sent.
No write is sent again, and the log still refuses a writer that is barred.

**Tests.** `sim` `TestANewClientOfAFencedSocketWritesToASharedVolume` failed before. `TestANewClientLetsNoBarredSocketWriteToASharedVolume` is a guard. On real processes all four cases gave `EIO` before, and succeed now.

**Cost.** One entry in the log for each further connection to such a socket. If the log hangs, the handshake waits 1 s longer and goes on. Speed was not measured.

**A program that stays.** One that stayed connected through a release, and wrote before any other connected, still got one `EIO`: nothing told its `attach` of the fence.
Gateways now hear of a shared volume's last release, deletion or restore, as a generation, and each heartbeat's answer carries it. An idle socket's writer at or below it asks for another before its next write.
That takes the place of the [rule for restores alone](../restore/first-write-to-a-shared-volume-after-a-restore.md). A first draft put the generation in the volume's record, which is also stored: the test that a restore keeps every field of that caught it.
`TestAClientThatStaysThroughAReleaseWritesOnToASharedVolume` failed before, and `TestAClientThatStaysThroughABarWritesNoMoreToASharedVolume` is a guard.
On real processes `release` and `readmit`, `release --no-bar`, and `delete` and `undelete` each gave `EIO` before, and succeed now. It costs a field in a gateway's delta and one in its answer, and a delta to every gateway when a shared volume is released.

**What that left.** A write that came before the next heartbeat still got `EIO`. So did the first after a loss of access that was too short for the `attach` to notice. That [has since been mended](../owners/fenced-sharers-could-not-repeat-a-write.md).

**Not built.** To send gateways every fence would cost them up to 4,096 generations whenever a sharer leaves. To repeat a write that the `attach` sent only once is not safe: the link and the gateway send it again unseen.

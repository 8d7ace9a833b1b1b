# A look at a shared volume failed a silent attach's next write

**Found by** an independent tester (a model), on real processes.

**How it showed.** An `attach` was stopped for a few seconds while `nbdinfo` opened the volume through another with the same credential. Five seconds after it went on, its next write got `EIO`.

**Cause.** The second `attach` may be the first one restarted, so it fences a writer that does not answer. The first learnt of that only from a refused write, which a shared volume never repeats.

**Fix.** After 1 s without an answered heartbeat, an `attach` [asks the log whether it is fenced](new-client-of-a-fenced-shared-socket.md). The time only decides when to ask.

**Test.** `sim` `TestAnIdleSharerThatWasFencedInItsSilenceWritesOn` failed before. On real processes that write got `EIO` before, and succeeds now.

**Cost.** One entry in the log after each such silence, for a shared volume's socket only.

A write that was sent before the log had answered still got `EIO`. That [has since been mended](../owners/fenced-sharers-could-not-repeat-a-write.md).

**Not built.** Writes could wait for the answer, but would then need a leader after every pause. The fence could wait for the second `attach`'s first write, which would help only against a look, and make that write need a leader.

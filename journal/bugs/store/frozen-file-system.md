# A frozen file system could pause a whole server

**Found by** the project's own journal, as a known limit in [store-cost-of-a-write.md](../../design/store-cost-of-a-write.md).

**How it showed.** A busy server whose file system is frozen stops altogether, and so looks dead and relays nothing.

**Cause.** While the disk was quick, the journal called `io_submit` without telling Go's scheduler. `RWF_NOWAIT` does not cover a frozen file system, so the call waited, holding a processor that nothing could take back.

**Fix.** The call is made in the ordinary way. The runtime's monitor then takes the processor back, and the collector does not wait for it.

My own reading of [quotas](../operators/quotas.md) had the same effect for a few minutes, and a real freeze showed that: `Q_GETQUOTA` counts as a write, and waits. It now uses `Q_XGETQUOTA`.
With a real file system frozen under load, the server was `down` four times of four before, and is now `disk-hung`.

**Test.** `TestSubmitThatWaitsAfterAllStopsNoOtherGoroutine`, which never ends without the fix.

**Cost.** Each call may wake the runtime's monitor thread, which costs some CPU on a lightly loaded server. Not measured.

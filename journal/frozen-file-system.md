# A frozen file system could pause a whole server

**Found by** the project's own journal, as a known limit in [store-cost-of-a-write.md](store-cost-of-a-write.md).

**How it showed.** A busy server whose file system is frozen stops altogether, and so looks dead and relays nothing.

**Cause.** While the disk was quick, the journal called `io_submit` without telling Go's scheduler. `RWF_NOWAIT` does not cover a frozen file system, so the call waited, holding a processor that nothing could take back.

**Fix.** The call is made in the ordinary way. The runtime's monitor then takes the processor back, and the collector does not wait for it.

**Test.** `TestSubmitThatWaitsAfterAllStopsNoOtherGoroutine`, which never ends without the fix.

**Cost.** Each call may wake the runtime's monitor thread, which costs some CPU on a lightly loaded server. Not measured.

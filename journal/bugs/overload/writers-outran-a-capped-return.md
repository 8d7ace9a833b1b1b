# Writers outran a capped return

**Found by** an independent tester (a model), with real processes, before any release had returns through the log.

**How it showed.** With `copy-rate-server=20MiB` and a client that wrote 80 MiB/s, a server restarted. Its copies fell ever further behind, the logs filled, and the deputies were dismissed. dae66154 had two copies within 5 s.

**Cause.** Every page counted against the cap, also those of writes made since the return began. Writers wait only for a copy that has gained in the last 120 ms, and units that share a cap gain less often.

**Fix.** The cap bounds what a copy gains on its primary. A page that only makes up for newer writes is free, as the writes that are forwarded to a learner always were.

**What failed.** The first fix counted changes. A tester (a model) then lifted a cap of 2 MiB/s with 50 small writes a second, since each freed a page of a MiB. The primary now says how many bytes were added (`TestSmallWritesDoNotFreeAReturnFromItsCap`).

**Not taken.** Holding writers for as long as the copy waits for its budget would let a cap on copying starve clients.

**Test:** `TestWritersDoNotOutrunACappedReturn`.

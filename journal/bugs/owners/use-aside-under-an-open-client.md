# `use-aside` changed the data under an open client

**Found by** an independent tester (a model), on real processes.

**How it showed.** A connection that had only read saw one history and then the other, and its write from the old cache was acknowledged.

**Cause.** The command asked only the log, which knows nothing of clients that have not written, and it fenced nobody.

**Fix.** It [asks the gateways](../operators/deletion-under-a-silent-gateway.md), as a deletion does. Its commit raises the fence and outdates every client that has lost a connection.

**Test.** `sim` `TestNoClientKeepsItsCacheAcrossUseAside`. Three tests kept a connection open across the command, and now disconnect first: `TestRewoundLogIsFoundOutHoweverLate`, `TestNobodyWritesWhileACopyIsCompared` and `TestUseAsidePrintsTheCommandsThatUndoIt`.

**Cost.** Readers must disconnect, `attach` must stop, and a dead gateway must be removed first.

**What remains.** `accept-loss` also changes what a connected client reads, and fences nobody. The operator agrees to that loss by its byte ranges, and the runbook says to check the file systems.

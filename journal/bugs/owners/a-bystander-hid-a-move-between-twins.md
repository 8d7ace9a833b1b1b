# A bystander on a socket let a given-up write undo a later one

**Found by** an independent tester (a model), on real processes. c42e6f0d has it too.

**How it showed.** A client of a shared volume closed its connection in a cut, and wrote the block through another `attach` with the credential. With any other process on either socket, the old write landed last.

**Cause.** Only a writer's start or end fenced anything, and a socket's clients are one writer.

**Fix.** Every handshake there registers, and so asks the twins. One that has had a write fail or given up is fenced. One with writes left from before a goodbye is waited for.

**Tests.** `TestAClientThatJoinsATwinFencesItsSilentAttach`, `TestATwinFencesAWriteThatWasGivenUpBesideABystander` and `TestATwinWaitsForTheWritesBeforeAGoodbyeBesideABystander` fail without it. The tester's script passes.

**What failed.** The first draft took the fence from a refusal too, which has no pass, so a barred client could not read. `TestANewClientLetsNoBarredSocketWriteToASharedVolume` caught it.

**Cost.** A joining handshake fails if the log hangs, where it went on after 1 s. It waits a heartbeat for each twin, or 2 s for a silent one. The bystanders of a fenced twin must [connect again](a-relay-held-a-write-past-the-fence.md) to write.

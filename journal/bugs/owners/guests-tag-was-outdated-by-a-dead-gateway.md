# A guest outdated what its tag had left at a dead gateway

**Found by** an independent tester (a model), in passing, on real processes.

**How it showed.** A tool with a guest's tag lost its gateway, and wrote through another. The guest then booted with a start. From then on, tools with that tag could only read until `volume readmit`.

**Cause.** A [covered connection](open-connection-was-forgotten.md) was asked for a sign of life only when another identity came. But a guest with a start outdates its own tag's tools too.

**Fix.** It is also asked when its own tag comes with another start. Those that show no life go in a list of their own, apart from the ones to fence, so that no start can fence another.

**Test.** `sim` `TestAGuestOutdatesNothingThatItsTagLeftAtADeadGateway`. It was not run again on real processes.

**Cost.** That handshake may wait 2 s, once. One field in a registration.

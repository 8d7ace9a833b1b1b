# `release --no-bar` forgot caches that were connected

**Found by** an independent tester (a model), with QEMU on a socket and with an iSCSI viewer.

**How it showed.** A crashed owner was released while a guest or a write-protected initiator was connected. The guest was later saved and resumed, or the initiator logged in again. Either then wrote over the owner's data from its cache.

**Cause.** Such caches have no writer to ask for a sign of life, so the log lists them as lost from the start. The release forgot all that were lost.

**Fix.** It spares a viewer whose gateway still runs and has not reported its end. It spares a socket's tags while that host has a process connected. Leaving the owner out of that failed the test, since its write takes the place of its host's other visits.
Keeping each tag's process would be exact, but one visit stands for all of a tag's connections.

**Test.** `TestAReleaseForgetsNoCacheThatIsConnected`.

**Cost.** One log entry when a viewer loses its connection. A tag on a busy socket, or a viewer behind an `attach` that died, needs `readmit`.

**Two twins.** Another independent tester (a model) overwrote a colleague's block in two more ways, on real processes.
A tool that wrote through the same socket took the guest's process off the roster, and then left. A write, or the release of that writer, now leaves a socket's other processes listed while it has other tags.
And the one visit that stands for over eight sessions of a viewer kept its first gateway's start, and so passed for gone. It now always counts as connected, and needs `readmit`.
`TestAReleaseForgetsNoTagWhoseNeighbourHasWritten` and `TestAReleaseForgetsNoViewerWithManySessions` fail without these.

# An idle connection that opened after its tag's writer was forgotten

**Found by** an independent tester (a model), by reading the fix for [a connection at another gateway](connection-at-another-gateway-was-forgotten.md), and shown on real processes.

**How it showed.** A tag opened a connection at g2, then an idle one at g1, and wrote on the first. Another client wrote while g1 was paused. The idle client later reconnected, and overwrote that write.

**Cause.** Only a later handshake marked a connection as open. So the log took the idle one for a connection that its client had left for the writer's, though it was the newer.

**Fix.** By the [same rule](a-look-cleared-the-mark-of-an-open-connection.md): a connection is known to be open at its own generation, so one that is later than the writer's is beside it.

**Test.** `sim` `TestAnIdleConnectionThatOpenedAfterItsTagsWriterIsRemembered`. The tester's script lost 2 writes of 2 before, and none now.

**Cost.** If the idle connection's gateway has died, and is still away as another client comes, the tag needs `volume readmit`. That was already so for connections that opened in the other order. Speed was not measured.

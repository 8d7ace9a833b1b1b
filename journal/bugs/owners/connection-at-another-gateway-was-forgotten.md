# A tag's open connection at another gateway was forgotten

**Found by** the author (a model) of the fixes for a [silent gateway](silent-gateway-ended-a-covered-connection.md) and a [shared namesake](covered-connection-wrote-into-a-shared-namesake.md), as what those left open.

**How it showed.** A client kept one connection open at g1, and wrote on a second at g2, or had both on `attach`'s port. Another client wrote while g1 or `attach` was silent, or on a shared volume that had taken the name. The first later reconnected, and overwrote that write.

**Cause.** The log heard the same of this client as of one that had left a dead gateway, and took it for that.

**Fix.** The gateway of a new connection asks the gateways of its tag's other connections whether they still have them, and tells the log. An `attach` knows its own. Such a connection then counts as one at the same gateway does. The client is not probed.

**Test.** `sim` `TestAClientWithConnectionsAtTwoGatewaysIsOutdatedWhileOneIsSilent`, `TestASharerWithConnectionsAtTwoGatewaysIsOutdatedOnANamesake`, and two for the port in `covered_kept_test.go`, which also has a migration and a client that moves.
The three cases with two gateways were run on real processes too: each lost the write before, and none does now. The port was tested only in the simulation.

**Cost.** Such a handshake takes a question and a second entry in the log, and waits up to 0.12 s for a silent gateway. That was not timed. It asks about the last eight connections at most.
A client that is cut off from a gateway that still runs leaves a connection there. If it never wrote on that, and the gateway is silent as another client comes, its tag needs `volume readmit`. So it does if its shared volume is deleted by force and made again.
Three fields in a registration and its answer, one in a question, and one in the snapshot.

**What remains.** Two programs with one tag are still taken for one in these histories, since a client that must be served sends the same.

| the first connection | the client that sends the same | test |
| --- | --- | --- |
| Ends, or its client is silent, after the second has written and before another client comes | One that reconnects before it closes, or whose proxy closes late | `TestAConnectionThatEndsAfterItsTagHasWrittenOnAnotherIsRemembered` |
| Has a gateway that is silent as the second opens, and again as another client comes. On a shared volume the first silence is enough. | One that has left a gateway which is cut off | `TestAConnectionIsRememberedThoughItsGatewayIsSilentThroughout` |

Refusing the first kind was built, in two lines: a connection that had been beside the writer was remembered when it ended. That closed its test.
But a client that reconnected before it closed was locked out once another had written (`TestAConnectionThatItsClientHasLeftForAnotherEndsWithoutATrace`). So was a migrated guest whose source was killed, once its volume was no longer shared (`TestAMigrationBetweenGatewaysLeavesNoTraceOfItsSource`). It was dropped.

Refusing the second kind was built earlier, and locked out a client that had only left a dead gateway (`TestAClientThatLeftASilentGatewayIsNotOutdatedByWhatItLeftThere`).
A first connection on `attach`'s port was not asked about if the second came by another way. That was [mended later](connection-to-a-port-was-forgotten.md).

# A gateway's silence was taken for a connection's end

**Found by** an independent tester (a model), on real processes.

**How it showed.** A client kept one connection open at g1, and wrote on a second there. Another client wrote while g1 was paused or cut off. The first connection worked before and after, and its client later reconnected and overwrote that write.

**Cause.** A [covered connection](open-connection-was-forgotten.md) that showed no life was forgotten, even if it was only its gateway that had not answered.

**Fix.** That rule is for a client that has left a dead gateway. One whose second connection came through the same gateway has not. So the asking gateway tells the log whose gateway was silent, and such a connection becomes an ordinary one, which the write outdates.

**Test.** `sim` `TestAGatewaysSilenceEndsNoConnectionThatItsClientDidNotLeave`.

**Cost.** Such a tag needs `volume readmit` if its gateway really had died, as a tag with one connection does. One field in a registration, and one in the snapshot.

**What it left.** If the second connection came through another gateway, or both through `attach`'s port, silence still counted as an end. That was [mended later](connection-at-another-gateway-was-forgotten.md).

**What failed.** Keeping all the connections of other gateways gave `EPERM` to a client that had only left a dead gateway (`TestAClientThatLeftASilentGatewayIsNotOutdatedByWhatItLeftThere`). The log heard the same of both.

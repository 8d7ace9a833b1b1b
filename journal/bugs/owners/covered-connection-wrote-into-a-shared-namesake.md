# A covered connection wrote into a shared namesake

**Found by** an independent tester (a model), on real processes.

**How it showed.** A client kept one connection open, and wrote on a second with the same tag. The volume was deleted and made again as a shared one, and another client wrote.
The first closed, reconnected and overwrote that write, though `volume show` had listed it as outdated.

**Cause.** A [covered connection](open-connection-was-forgotten.md) is forgotten when it ends, unless a write has marked it. The log sees no write on a shared volume, so nothing did. If the old volume was shared too, the connection was forgotten at once.

**Fix.** Another identity's registration on the shared volume ends the cover. On a shared volume, an open connection that is replaced through its own gateway stays listed as covered.

**Test.** `sim` `TestAConnectionBesideAWriterIsOutdatedOnASharedNamesake`, and `TestAConnectionBesideASharerEndsWithoutATrace` for the other side.

**Cost.** A tag whose abandoned connection the log still takes for open needs `volume readmit` on the namesake. Speed was not measured.

**What it left.** On a shared volume, a connection that was replaced through another gateway, or through `attach`'s port, was still forgotten at once. That was [mended later](connection-at-another-gateway-was-forgotten.md).

**What failed.** Keeping all those of other gateways locked out a client that had only left a dead gateway (`TestAClientThatLeftASilentGatewayIsNotOutdatedByWhatItLeftThere`).

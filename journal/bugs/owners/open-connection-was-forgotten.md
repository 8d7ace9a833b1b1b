# An open connection was forgotten when its identity wrote on another

**Found** by reading the roster, and shown in a test of the state machine.

**How it showed.** A viewer had a writable connection. A second with its tag wrote and left, and then another client wrote. The viewer reconnected, and got a writable export, though the manual says that it is outdated.

**Cause.** A new owner took the place of all its identity's connections, and not only of the lost ones.

**Fix.** An open one stays listed, as `Covered`. If it ends, it is forgotten as before. If another identity opens the volume first, it is asked for a sign of life: one that shows none is forgotten, and one that does is outdated by that client's write.

**Test.** `placement` `TestAnOpenConnectionIsOutdatedThoughItsIdentityHasWrittenOnAnother`, and `sim` `TestAnotherClientsWriteOutdatesAConnectionThatIsStillOpen` and `TestAConnectionThatEndedUnheardOutdatesNobody`.

**Cost.** That handshake may wait 2 s, once, for a silent connection. A tag whose abandoned connection a proxy still answers for needs `volume readmit` after another's write. One more field in the managers' snapshot.

**What failed.** Keeping every connection whose gateway is not down, with no question asked, locked out a client that had only changed gateways. An existing test showed that.

**What remains.** Two programs with one tag are still taken for one: if the viewer's connection ends or is silent before the other client comes, the second connection counts as its return.
A [silent gateway](silent-gateway-ended-a-covered-connection.md), a [shared namesake](covered-connection-wrote-into-a-shared-namesake.md) and [two gateways](connection-at-another-gateway-was-forgotten.md) were mended later.

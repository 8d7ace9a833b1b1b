# One server's credential could stop the cluster

**Found by** an independent tester (a model), by reading. It needs a client of one's own, so it was shown only in the simulation.

**How it showed.** A server that showed an epoch which the log never had made the managers stop deciding, until a restore.

**Cause.** That is how managers learn that their disks were put back, and they took any server's word for it.

**Fix.** Each delta carries the log's signature on its epoch, and the catalog keeps it. A server is believed if it shows that, if it is unheard since most managers restarted, or if a second server says the like. Otherwise it alone is refused.

**Test.** `sim` `TestOneServersBareWordStopsNothing`, `TestTwoServersAreBelievedWithoutProof` and `TestOneServerWithProofExposesALogThatWasPutBack`.

**Cost.** A signature for each of a server's deltas; not measured. The catalog and the wire gain a field.

**What remains.** The fix is partial on purpose. A write can be newer than the catalog, so a server that is unheard since a restart of most managers is still believed without proof. `TestKnownIssueAnUnheardServersBareWordStopsTheManagers` shows that.
The other way round, one honest server with no proof is now only refused: if it was already heard on an older disk and its catalog is lost, or if all managers were put back with their memory and have since passed its epochs.

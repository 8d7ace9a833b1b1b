# One server's credential could stop the cluster

**Found by** an independent tester (a model), by reading. It needs a client of one's own, so it was shown only in the simulation.

**How it showed.** A server that showed an epoch which the log never had made the managers stop deciding, until a restore.

**Cause.** That is how managers learn that their disks were put back, and they took any server's word for it.

**Fix.** Each delta carries the log's signature on its epoch, and the catalog keeps it. A server is believed if it shows that or a signed record, or if a second server says the like. Otherwise it alone is refused.

**Test.** `sim` `TestOneServersBareWordStopsNothing`, `TestAnUnheardServersBareWordStopsNothing`, `TestTwoServersAreBelievedWithoutProof` and `TestOneServerWithProofExposesALogThatWasPutBack`.

**Cost.** A signature for each of a server's deltas; not measured. The catalog and the wire gain a field.

**What failed.** The first fix still believed a server that was unheard since most managers restarted, because a write can be newer than the catalog. That was not needed. A server that is refused stays unheard,
so the log treats it as one that is switched off, and lets no partner go on without it. A running server has its newest epoch from a delta or a record, both signed, and now shows either.
Its catalog keeps the record too. That was missed at first, so a server that was cut off between the leader's answer and the next delta had no proof after a restart, as `TestRewoundLogIsFoundOutHoweverLate` showed.
A watch that was sent before the lost epochs has no proof either, so it is now answered empty, and not held.
`TestRewoundLogDecidesNothing` had one restarted server believed on its bare word. It now shows the signature that its catalog would have, and a new case has two servers with none.

**What remains.** One honest server with no proof is only refused, and told why: if it crashed before its catalog had any of the lost epochs, or its catalog is lost, or all managers were put back with their memory and have since passed its epochs.

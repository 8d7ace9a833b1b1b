# A removed reader read later writes as its gateway's cut healed

**Found by** an independent tester (a model), on real processes.

**How it showed.** g1 was cut off while a reader was taken off the list, and the owner then wrote. For 0.1 s after the cut healed, the reader was given that write, hundreds of times, by servers that had long heard of its removal.

**Cause.** Only gateways checked a read, each by its own record, and only as the read came in. One that waited out the cut was not checked again either.

**Fix.** A read says how new the lists and revocations were that let it in. Once a server has read the data, it compares that with what it knows. If it knows better, it sends the news in place of the data.
The gateway that has the client judges the read by that, and sends it again or refuses it. No manager takes part, so that gateway's other clients are served while none runs. The news counts for one read, so a server cannot use it to shut a client out of other servers' units.

**Test.** `sim` `TestARemovedReaderGetsNoLaterWriteWhenItsGatewaysCutHeals` and the others in its file, which cover a read that waits, `attach`, a revocation and a fenced gateway. On real processes the reader got the write 779 times before, and never now.

**Cost.** Each request's header between nodes grows by 16 bytes, and each read costs its server a look-up. While a gateway is behind a change of access, its reads are made twice. Speed was not measured.

**What went wrong.** Two of the tests first passed without the fix. They killed the managers and healed the cut, and the gateway heard of the change all the same. They now keep the managers cut off.

**What remains.** A server that has not heard either [serves the reader](removed-writer-wrote-on.md).

# A revoked client took its replies after a goodbye

**Found by** an independent tester (a model), by reading [a fix](goodbye-cut-a-long-backlog-short.md), and then on real processes.

**How it showed.** A TLS client sent 64 MiB of reads and `DISC`, and took no reply. Its credential was revoked. It then read all 64 MiB. With no `DISC` it was hung up on.

**Cause.** A goodbye closes the export at once, to free the volume. That also took the connection off the gateway's only list, and stopped the timer for its certificate's expiry.
A 30 s limit on stalled replies had mostly hidden this, until that fix removed it.

**Fix.** Revocation, expiry and a gateway's retirement reach a connection until its socket is closed. It still stops counting as a user of the volume at its goodbye.

**Not the same bug.** A stop ends every connection through its context. A change of an access list hangs up on nobody, with or without a goodbye: it denies requests.

**Test.** `e2e` `TestAGoodbyeDoesNotOutlastACredential` fails without the fix, both for a revocation and for an expiry. Retirement after a goodbye has no test.

**Cost.** A second map entry for each connection.

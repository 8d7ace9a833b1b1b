# `causeway web` ignored renewals

**Found by** an independent tester (a model), on real processes.

**How it showed.** After its credential was renewed and the old one revoked, the page gave 502.

**Cause.** It read the file once, and kept its connections.

**Fix.** It follows the file as nodes do, and the API's client makes new connections for a new certificate. The page's own certificate is read for each handshake.

**Test.** `e2e` `TestTheWebPageTakesUpARenewedCredential`. The page's own certificate has no test.

**Cost.** None.

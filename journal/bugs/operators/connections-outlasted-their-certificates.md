# Connections outlasted their certificates

**Found by** an independent tester (a model), once on real processes.

**How it showed.** Open NBD, `attach` and admin connections worked on after their certificate's expiry.

**Cause.** Dates were checked only in the handshake.

**Fix.** Links and NBD connections end when the other end's certificate expires. The API checks the date for each request.

**Test.** `link` `TestALinkEndsWithItsCertificate`; `e2e` `TestAGatewayHangsUpWhenAClientsCredentialExpires`; `admin` `TestAnOperatorsConnectionEndsWithItsCertificate`.

**Cost.** A plain client that has not reconnected since its renewal is cut off at the old expiry. Nodes' links that are as old are dialled again then; not measured.

**What remains.** Two processes that have met keep their secret for detours until one restarts.

# A renewed node counted by its old certificate

**Found by** an independent tester (a model), who tried the new question that `credential revoke SERIAL` asks. That fix caused it.

**How it showed.** After the manual's renewal of a server, revoking its old serial was said to cut it off. The guard of the quorum refused two managers' old serials, and passed their new ones.

**Cause.** The leader goes by each node's last handshake. A node that took up a new file kept its connections.

**Fix.** It now connects to the managers again. Ending all its connections, as `attach` does, would disturb its clients for nothing.

**Test.** `TestANodeCountsByTheCertificateThatItHasTakenUp`, on real processes.

**Cost.** A handshake with each manager at a renewal.

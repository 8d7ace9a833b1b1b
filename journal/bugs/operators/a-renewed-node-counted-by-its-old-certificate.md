# A renewed node counted by its old certificate

**Found by** an independent tester (a model), who tried the new question that `credential revoke SERIAL` asks. That fix caused it.

**How it showed.** After the manual's renewal of a server, revoking its old serial was said to cut it off. The guard of the quorum refused two managers' old serials, and passed their new ones.

**Cause.** The leader goes by each node's last handshake. A node that took up a new file kept its connections.

**Fix.** It now connects to the managers again. Ending all its connections, as `attach` does, would disturb its clients for nothing.

**What failed.** The test then failed once, on busy cores: three managers took up their files within 21 ms, and two stayed on their old certificates. By reading, a handshake that was under way escaped the hang-up. One that spans a renewal is now dropped, and 30 runs of 30 passed.

**Test.** `TestANodeCountsByTheCertificateThatItHasTakenUp`, on real processes.

**Cost.** A handshake with each manager at a renewal.

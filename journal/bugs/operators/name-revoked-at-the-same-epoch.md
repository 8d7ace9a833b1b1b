# CHAP secrets from an earlier cluster outlasted a revocation

**Found by** an independent tester (a model), on real processes.

**How it showed.** A cluster was made again with the same keys, and a name was revoked at the same epoch in both. The secrets from the first still read the volume.

**Cause.** `Covers` compared the clusters only if the credential's epoch was the higher.

**Fix.** A mark of another cluster never counts. The log also calls `Covers`, to fence writers, so its entries below level 7 keep the old answer. Gateways, servers and the leader's look-up refuse at once.

**Test.** `cluster` `TestARevocationCoversAnEarlierClustersCredentialOfTheSameEpoch`; `placement` `TestOnlyEntriesOfLevel7RefuseAnotherClustersMark`.

**Cost.** None.

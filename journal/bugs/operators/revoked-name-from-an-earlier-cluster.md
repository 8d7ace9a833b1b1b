# Revoking a name missed a credential from an earlier cluster

**Found by** an independent tester (a model), by reading.

**How it showed.** A name was revoked and issued again, and the cluster was then made afresh under the same authority. Revoking the name there did not cover that credential.

**Cause.** A credential outlives a revocation by carrying its epoch or a higher one, and the new cluster's epochs start again.

**Fix.** A higher epoch counts only if it is of the same cluster. At first none counted, which [broke restores](old-list-refused-a-newer-credential.md). `issue` and `renew` take the leader's word for it over any higher one. Earlier releases' revocations keep their meaning.

**Test.** `e2e` `TestRevokingANameCoversACredentialFromAnEarlierCluster`.

**Cost.** A field in the log's format 5 and in catalogs.

**What remains.** The two clusters could revoke the name in the very same epoch.

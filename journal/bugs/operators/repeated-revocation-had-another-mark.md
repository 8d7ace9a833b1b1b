# A repeated revocation had another mark

**Found by** an independent tester (a model), by checking the API's promises on real processes.

**How it showed.** A name was revoked with a key, and again with another. The first call's repeat then had the right epoch, but its mark lacked the lineage. Nothing changed in the cluster.
Before [marks listed their own revocation](../restore/revoked-name-from-a-lost-history.md), that took a name's third revocation.

**Cause.** The log keeps no mark with an answer. The repeat looks it up among the revoked names, where the later revocation has replaced it.

**Fix.** The repeat leaves the mark out. To keep it, each answer, and each catalog's copy of it, would hold a mark of unbounded length, which is of no use any more: the later revocation covers a credential that carries it.

**Test.** `TestARepeatedRevocationHasItsFirstMarkOrNone`.

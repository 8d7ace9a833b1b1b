# A repeated `release --owner` succeeded while the owner still wrote

**Found by** an independent tester (a model), on real processes.

**How it showed.** A cut began between the release's check and its fence, so the command failed. Its repeat found nothing to release, and exited 0. The old owner's next write was acknowledged.

**Cause.** It chose volumes by their present owner, and checked no earlier fence.

**Fix.** The log keeps each volume's last 16 released owners. The command checks the fence of every volume that lists or bars the identity.

**Test.** `e2e` `TestARepeatedReleaseByOwnerWaitsForTheFence`.

**Cost.** A field in the log's format 5, and `released` in the API.

**What was not done.** Checking every volume needs no record, but one unrelated outage would then hold up every release.

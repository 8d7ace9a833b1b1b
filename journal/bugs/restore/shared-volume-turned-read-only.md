# After a restore, a shared volume turns read-only for new tags

**Open.** `TestANewTagWritesToASharedVolumeThatIsUndeletedAfterARestore` is expected to fail.

**Found by** an independent tester (a model), on real processes.

**How it showed.** At any time after a restore of the managers, a shared volume that was rolled back, undeleted or made again was read-only even for a tag that had never been used.
So was one that had had 40 owners since the backup. `rollback` and `undelete` did not say so.

**Cause.** A restore does not know who opened a volume after its backup. Once other data comes under the name, any of those is outdated, and a new tag cannot be told from theirs.

**What was done.** `rollback` and `undelete` now print who may write, and the `release --no-bar` that ends this.

**Why it stays.** By reading, a cure needs every connection to a shared volume to be in the catalogs before its client reads, and every hashed tag too. That was not built. To refuse is the safe answer.

# After a restore, a shared volume turns read-only for new tags

**Partly open.** `TestANewTagWritesToASharedVolumeThatIsMadeAgainAfterARestore` is expected to fail.

**Found by** an independent tester (a model), on real processes.

**How it showed.** At any time after a restore of the managers, a shared volume that was rolled back, undeleted or made again was read-only even for a tag that had never been used.
So was one that had had 40 owners since the backup. `rollback` and `undelete` did not say so.

**Cause.** A restore does not know who opened a volume after its backup. Once other data comes under the name, any of those is outdated, and a new tag cannot be told from theirs.

**What was done.** `rollback` and `undelete` now print who may write, and the `release --no-bar` that ends this.

**Fix.** Leaving the trash brings no other data. From level 7 a volume that was shared at the restore stays open through that, unless its name has had another volume or a copy was swapped.
`TestANewTagWritesToASharedVolumeThatIsUndeletedAfterARestore` fails without it, and `TestASharedVolumeLeavesTheTrashOpenOnlyIfItsNameHasHadNoOtherData` has its bounds. It costs nothing.

**Why the rest stays.** Take two histories. In one a tag opened the volume after the backup, and only read. In the other it was never used. The backup and every disk are the same, and so are the bytes of its handshake.
After a rollback the first must be refused, so the second is too. Only saving each connection on the servers before its client may read would part them, and then no volume could be opened while those are out of the managers' reach.

**A failed attempt.** A trial build spared a shared volume that was made after the restore. The new tag then wrote, and so did the one with a cache of the old volume.
No test had shown that, so `TestATagFromBeforeARestoreDoesNotWriteToASharedVolumeThatIsMadeAgain` now does.

# A backup was called whole though packs went past its disk

**Found by** an independent tester (a model), on real processes.

**How it showed.** The disk was unmounted for a moment of a `create`. Packs went into the bare mount point, the command succeeded, and the restore failed.

**Cause.** Each `Put` made the whole path again, and nothing looked at the objects before the manifest was written.

**Fix.** `create` opens the folder once, before it lists anything. Before the manifest it checks that every index is readable and every pack is there at its size.
Holding the folder open was not enough: a disk that is away just at the start would get the whole backup hidden under it. So `create` also fails if the path leads elsewhere at the end.

A disk that is away throughout looks like a new place. The manual's example now has the folder's parent on the disk, so that this fails.

**Tests.** `TestABackupWhosePackWentAstrayIsNotWhole`, `TestAFolderStaysTheSameWhenItsPathLeadsElsewhere` and `TestAFolderThatAnotherHasCoveredIsFoundOut`.

**Cost.** Two more requests for each GiB that has data, which doubles those of an incremental with no changes. It was not timed. A plain `umount` says "busy" while a command runs.

# Two accepted file systems still filled up under a store

Found by an independent tester (a model), by trying to get round [the new refusal](unfit-file-systems.md). 54d7575 has both.

**ext4 with `bigalloc`: fixed.** Each sparse 4 KiB write took a whole cluster, so a burst of them filled the disk, and reads and trims failed.
Linux shows the feature only in the superblock, so the server now looks at how much room its trial file took. ext4 that is mounted with `nobarrier` is refused too, which the tester saw by reading.
The test is `TestWhichFileSystemIsFit`, on real file systems. The cost is that no new store is made there.

**XFS after `cp -a` onto the same disk: fixed.** The copy shares the store's blocks, so each overwrite needs new room, which the store did not expect. The disk filled, and the store stopped serving and could not start until the copy was deleted.
The tester saw no data lost.

On XFS the store now asks Linux about 512 extents of its data files each second. While any is shared it behaves as on btrfs: a full server refuses overwrites too, and keeps room for reads and trims.
The test is `TestOverwritesOfSharedBlocksNeverFillTheDisk`, on real XFS. The tester's script gave `EIO` before, and now gives `ENOSPC`, with reads and trims served (2 of 2).

The cost is one system call a second, which was not measured, and those refusals. A copy is noticed up to a second late, which the margin and the headroom must cover.

We first gave this up, because we thought that finding shared extents meant walking millions at each start. But a copy shares a whole file, so any part shows it. Only the end of the sharing needs a whole lap.
Treating all XFS as copy-on-write would have ended overwrites on every full server. A marker file would miss a copy that was made just before an upgrade.

Another independent tester (a model) then filled the disk after a restart. Overwrites had ended the sharing where the looks begin, so they took seconds to reach any. The first look is now a whole lap, in the background.

**ext3, and XFS with 64 KiB blocks: refused.** Both passed `--check`. ext3 has ext4's magic number and no `fallocate`, so the server then exited at every start. The trial file is now reserved too, which also catches ext4 without extents.
On that XFS each small write takes a whole block, for which ext4 was already refused. The same test has these cases.

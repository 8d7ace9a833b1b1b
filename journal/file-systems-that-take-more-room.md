# Two accepted file systems still filled up under a store

Found by an independent tester (a model), by trying to get round [the new refusal](unfit-file-systems.md). 54d7575 has both.

**ext4 with `bigalloc`: fixed.** Each sparse 4 KiB write took a whole cluster, so a burst of them filled the disk, and reads and trims failed.
Linux shows the feature only in the superblock, so the server now looks at how much room its trial file took. ext4 that is mounted with `nobarrier` is refused too, which the tester saw by reading.
The test is `TestWhichExt4IsFit`, on real file systems. The cost is that no new store is made there.

**XFS after `cp -a` onto the same disk: open.** The copy shares the store's blocks, so each overwrite needs new room, which the store does not expect. The disk fills, and the store stops serving and cannot start until the copy is deleted.
The tester saw no data lost. Treating all XFS as copy-on-write would end overwrites on every full server. Looking for shared extents means walking millions of them at each start, and misses a copy that is made later. Neither was built.
The manual now says to keep copies on another disk. The script `shared-blocks-wedge-servers` is expected to fail.

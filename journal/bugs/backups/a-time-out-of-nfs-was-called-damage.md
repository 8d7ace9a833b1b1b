# A time-out of a network file system was called damage

**Found by** a developer (a model), as the remainder of [an earlier fix](archived-backup-was-called-damaged.md).

**How it showed.** A directory that gave `EIO` for a while, as a soft NFS mount does, made a sound backup `damaged`. The advice was then to delete it, and `restore --skip-damaged` would have left zeros for its data.

**Cause.** Every `EIO` counted as a bad sector. A listing also gave a size of zero for a file that it could not examine.

**Fix.** `EIO` is damage only if `statfs` answers, and names a local file system. On NFS, SMB, Ceph, 9P, AFS and FUSE the backup is `unreadable`, and a listing calls such a file's size unknown.
A bad sector behind such a mount is thus treated as S3's are: it is recorded, the next backup stores that data again, and `prune` does not count on it.

**What failed.** At first such a file failed its whole listing. An independent tester (a model) showed that one bad inode behind a mount then stopped every backup of its volume, or every restore.

**Tests.** `TestAPackOfUnknownSizeIsNoDamage`, and `TestATimeOutOfANetworkFileSystemIsNoDiskError`, on FUSE. It was not tried on NFS itself.

# Sparse writes stopped the stores on a disk with room

**Found by** the project's own runs, as a known bug. An independent tester (a model) narrowed it to ext4 without a journal.

**How it showed.** After about 100,000 lone blocks, one in each chunk, a write-back failed with `ENOSPC` and the store stopped, with 30 GiB free.

**Cause,** as far as the tester could see without tracing the kernel. ext4 sets room aside around each block as if the file were dense, until that covers the disk. Without a journal, a write-back that then finds none is not tried again.

**Fix.** A [new store is refused](unfit-file-systems.md) there. One that exists calls `fallocate` before each write onto holes, so that the write-back needs no room, and a shortage is met where the store can wait it out.

**Test.** `TestRoomIsTakenBeforeTheWriteWhereAWriteBackMayFindNone`. On real ext4 without a journal, 150,000 such blocks stopped no store in three runs.

**Cost.** One more system call for each small write onto holes, on that file system only. Not measured.

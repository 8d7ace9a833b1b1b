# ext4 with bigalloc was accepted if it also had inline_data

Found by an independent tester (a model), by trying [the check of file systems](file-systems-that-take-more-room.md).

The check wrote three bytes and measured their room. With `inline_data` they stayed in the inode, and took none. It now writes 4 KiB.
The test is a case of `TestWhichFileSystemIsFit`. The fix costs nothing.

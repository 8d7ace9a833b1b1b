# A stop missed a device that was open under another name

**How it showed.** A program opened the volume's device through a file of its own, as in a container. `nbd-device unused` passed, and a stop disconnected under it and exited 0. A loop device stood in for the NBD device.

**Cause.** The script compared the names of open files. We had ruled out device numbers, because a `stat` of every open file can hang on a file server.

**Fix.** `stat --cached=always` asks no server. The script compares the numbers of open files, and also of mapped ones, since a mapping outlives its descriptor.
A loop device hid in the same way, as `/sys` gives only its backing file's name. `LOOP_GET_STATUS64` gives the number. That call does ask a file server, so it is ended after 2 s: such a file is not our device.

A program whose first thread has called `pthread_exit` was still missed: its folder in `/proc` lists no files. For those, the script looks at each remaining thread. Doing so for all programs would multiply the cost by their threads.

**Not chosen.** The kernel can disconnect at the last close, which would need no search. nbd-client does not offer that flag, and a hand-over must refuse, not wait.
`%Hr:%Lr`, in the first trial, needs coreutils 9. `%t:%T` does not.

**Test.** `packaging` `TestAVolumeIsInUseUnderAnyName`. Its four cases failed before.

**Cost.** A `stat` of each open and mapped file at each stop. A descriptor that only a thread's private table, a socket's queue or io_uring holds is still not seen, unless it is exclusive.

# One backup by root shut the timers' user out

**Found by** an independent tester (a model), on real processes.

**How it showed.** After root had backed up to the timers' directory, the next backup was full, and `prune` failed.

**Cause.** Root's files had mode 600, and its directories 700.

**Fix.** What root makes goes to the owner of the directory that it is in. A refusal would have broken places on NFS, whose owner is not root either.

**Test.** `TestRootLeavesAnotherUsersDirectoryToThatUser`.

**Beside it.** The manual had said to put the cluster's `credentials/` on the backup host, which has every node's private key, and to make it readable in a way that is refused. It now names the two files, and their owner.

# A running server wrote into the folder that took its place

**Found by** an independent tester (a model), by reading every path that deletes data.

**How it showed.** A server ran on a wrong, empty folder. The operator mounted the right disk there and restarted it. As it stopped, the old process
wrote its index and manifest over the right disk's, and an only copy was gone. The same cause [served old data](moved-folder-served-old-data.md).

**Cause.** The data files and journals were opened once. The index, manifest, `boots` and `catalog` were found by path at each use.

**Fix.** `disk.OS` keeps the descriptor of the folder that it first locks, and finds every name from there (`openat`, `renameat2`, `unlinkat`, `fstatfs`).
The descriptor outlasts the lock, because a server records its stop after its store has closed. Managers lock their folder in the same way, so they are covered too.

The tester also suggested stopping when the path no longer names the folder. I left that out. Such a check always comes too late for some write, so nothing could rest on it.
The server goes on in one whole folder, and a copy that was taken meanwhile is an old disk like any other.

**Test.** `TestStoreKeepsToTheFolderThatItOpened`, which fails without the fix.

**Cost.** One file descriptor. No format changes.

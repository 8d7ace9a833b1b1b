# Overwrites wedged a full server on btrfs

**Found by** an independent tester (a model), by reading the store and filling real file systems.

**How it showed.** After `ENOSPC`, 26,000 overwrites used up the last 111 MiB. Both servers hung, reads and trims gave `EIO`, and neither could start again.

**Cause.** The store admits an overwrite as needing no room. On a copy-on-write file system each takes some.

**Fix.** A [new store is refused](unfit-file-systems.md) there. One that exists refuses overwrites too as soon as its file system counts as full, which leaves the margin and the headroom to trims, restarts and a drain.

**Test.** `TestOverwritesEndWhileTrimsHaveRoomWhereTheyTakeSome`. On real btrfs the overwrites now get `ENOSPC`, and reads, trims, a restart and a drain work.

**Cost.** No overwrites on a full server of that kind. A store that an earlier release has already wedged still needs a larger file system.

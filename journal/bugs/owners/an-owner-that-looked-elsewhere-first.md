# An owner that had looked through another socket could lose its volume

**Found by** an independent tester (a model), on real processes. A second find of that tester's, below, is still open.

**How it showed.** A process opened a volume on one socket, looked at it through a second, and wrote through the first. That `attach` then crashed. Another process took the volume, though the owner still ran.

**Cause.** The look moved the process's entry to the second socket's token while the volume had no owner, so `OwnsAs` was not set. The write made the first token the owner's, and `processWith` then found nobody.

**Fix.** A claim of the volume names its process, and the log sets that entry's `OwnsAs`. It takes one field of at most 17 bytes, from level 9.
Keeping an entry's earlier tokens was rejected on paper. That list would need a bound and a place in the catalogs, and would change what stored entries do.

**Test:** `TestAnOwnerThatFirstLookedThroughAnotherSocketKeepsItsVolume`.

## A needless refusal

A process that reads another volume on a reused socket path is listed for every later volume of that path (`concerningAll`). So it is read-only for volumes that it never opened. That came with the fix for a write from an old cache, which was the worse fault, so the fix stays. A list of names in the token would end it.

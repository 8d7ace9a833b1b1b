# An owner that had looked through another socket could lose its volume

**Found by** an independent tester (a model), on real processes. It is still open, as is a second find of that tester's, below.

**How it showed.** A process opened a volume on one socket, looked at it through a second, and wrote through the first. That `attach` then crashed. Another process took the volume, though the owner still ran.

**Cause.** The look moved the process's entry to the second socket's token while the volume had no owner, so `OwnsAs` was not set. The write made the first token the owner's, and `processWith` then found nobody.

**The likely fix** is to keep the process's name with the ownership, or an entry's earlier tokens. None has been tried.

**Test:** `TestAnOwnerThatFirstLookedThroughAnotherSocketKeepsItsVolume`, which is expected to fail.

## A needless refusal

A process that reads another volume on a reused socket path is listed for every later volume of that path (`concerningAll`). So it is read-only for volumes that it never opened. That came with the fix for a write from an old cache, which was the worse fault, so the fix stays. A list of names in the token would end it.

# On a disk with no free byte, deleting a snapshot freed nothing

**Found by** an independent tester (a model), in [the pricing of ops with no data](../../design/room-for-the-index.md). No release had it.

**How it showed.** Another program filled the disks. A deleted snapshot kept 64 MiB that a client had trimmed.

**Cause.** The `Relink` of a blank chunk was priced as the cutting of its run, 128 bytes, and refused. The MiB that it frees was not counted.

**Fix.** A `Relink` only moves an entry, so it has no price.

**Test.** `TestADiskWithNoFreeByteMergesATrim` fails without the fix.

**Cost.** A merge turns a run into single entries, of 16 bytes each, unasked.

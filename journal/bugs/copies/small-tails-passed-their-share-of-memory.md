# Small tails passed their share of memory

**Found by** an independent tester (a model).

**How it showed.** A client wrote 16 KiB at random to 12,000 units, with no fault. A server that may keep 16 MiB of recent writes kept 25 to 45 MiB.

**Cause.** A secondary learns that a change is agreed from the next one. A primary sent a word of its own only for a tail of over 32 KiB, and smaller ones waited up to 2 s for a sweep.

**Fix.** Once a server's tails take three quarters of their share, its answers to changes ask for that word whatever the size. That costs one small message for each such write, and only then.

| option | why not |
| --- | --- |
| The secondary sweeps early. | It would forget a change that a slow primary has yet to store, and the next deputy's log would begin too late for that copy. |
| A primary sends the word while its own tails are large. | That frees its partners' tails, so those never send it, and its own stay large. |

**Test:** `TestSmallTailsOfManyUnitsKeepToTheirShareOfMemory` had 95 MiB for a share of 64. Its first form passed without the fix, since 30 writers were too slow to outrun the sweep.

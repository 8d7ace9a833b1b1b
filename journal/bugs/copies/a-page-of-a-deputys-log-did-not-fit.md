# A page of a deputy's log did not fit into one answer

**Found by** an independent tester (a model), with a fresh seed of the aimed simulation.

**How it showed.** With default settings, a copy never relieved its dead primary, and the unit gave `EIO`. Had the primary's disk been gone, acknowledged writes would have been lost. A restarted primary could likewise wait for its deputy for ever.

**Cause.** A page took changes until it had passed 256 KiB. With 64 KiB or more of small changes before a write of 1 MiB, it was larger than a link's largest body, and every try failed alike. The stories of reliefs had written only small blocks, or only large ones.

**Fix.** A page ends before the change that would take it past its size, unless that is its first.

**Test:** `TestAReliefTakesALargeWriteThatFollowsSmallerOnes`.

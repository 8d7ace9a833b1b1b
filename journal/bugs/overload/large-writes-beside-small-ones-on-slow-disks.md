# Large writes are slow beside small ones on slow disks

**This is open.** It was taken for a cost of [the gate](../../design/never-fork.md), and is not one.

**How it shows.** With flushes of 20 ms, a write of 1 MiB takes 34 ms alone in a simulation. Beside one client that writes 4 KiB at depth 1, it takes:

| build | flush of 10 ms | flush of 20 ms |
| --- | --- | --- |
| As it is | 38 ms | 195 ms |
| The heirs are asked behind every change, so that all syncs overlap | 49 ms | 511 ms |
| No gate | 67 ms | 484 ms |

**The cause,** by reading. `fair` calls a light client delayed once its disks take over 20 ms, whether or not they have a queue. Heavy clients then send small pieces, and each of those pays a flush.

**What is left to try.** Hold against the disks only the time beyond their base, which each path already knows.

**Test:** `TestALargeWriteIsNotMuchSlowerBesideSmallOnesOnSlowDisks`.

# Trimming an incomplete unit flooded its primary

Found by an independent tester (a model), by reading the replica core.

The runbook says to trim what an accepted copy lacks. Trimming 768 GiB in 256 requests took a server to 1 or 2 GiB, with `memory` at 512 MiB,
and writes to another volume waited up to 20 s. Each request became three store ops and two calls for each MiB, all at once, and was counted as no bytes.

Since [each half has a number](../copies/trim-lands-twice.md), one writer has at most 8 GiB of trims open on a unit. The server also charges each half to its memory budget,
so that many units or writers make it stop reading, as large reads do.

The test is `TestAWritersOpenTrimsFitItsWindow`, for the first bound. The charge has no test of its own.

In the tester's script a server now peaks at 204 MiB, and the other volume waits 0.1 s (one run).

**Cost.** A writer's trims beyond 8 GiB on one unit wait their turn. Their speed was not measured.

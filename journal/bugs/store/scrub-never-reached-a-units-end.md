# The scrub never reached a unit's end

**Found by** an independent tester (a model), by reading the scrub, and shown on real processes.

**How it showed.** With `scrub-every=60s` and a rolling restart every 20 s, two rotten blocks near a unit's end were not repaired in four periods. Replacing one disk then gave `EIO` for acknowledged data.

**Cause.** Each pass shuffled the units, but read each from its first chunk. A server that restarts more often than one unit's share of the period never checked the rest.

**Fix.** A pass also shuffles each unit's regions, and the chunks in each.

**Not taken.** A saved position is one more file to keep sound. A position taken from the clock would skip the same chunks at every weekly reboot.

**Test.** `sim` `TestTheScrubReachesAUnitsEndThroughRestarts`.

**Cost.** The scrub's reads of 1 MiB are no longer in order. Under restarts, the period is a chunk's mean wait and not a bound, as it already was for a unit.

# A server that had been paused was dropped as lossy

**Found by** the developer (a model) of [the fix for a dead process](dead-process-counted-as-lossy.md), as its limit. Another developer (a model) showed it on real processes.

**How it showed.** Under writes, a secondary was paused for 0.25 s and then for about 4 s. It rejoined, and was at once paused for 0.25 s again. That cost it its copy in 3 tries of 3, because witnesses "repeatedly could not" exchange data with it.
With 4 s before the last pause, it kept its copy in all 3.

**Cause.** The first silence has the server tested for 3 s. A paused process accepts connections and carries nothing, so it fails. The tests end before it runs again, and no pass follows the failures, which count for 3 s more.

**Fix.** A request to count a copy again has its server tested anew, if that failed its last test. With that the script lost no copy in 3 tries, and the test passed 20 times of 20. The tests of lossy and narrow links passed once.

**Test.** `sim` `TestAServerThatWasPausedIsNotDroppedAsLossy` failed 20 times of 20 without the fix.

**Cost.** Up to 3 s more of tests, each with three witnesses, when such a server rejoins.

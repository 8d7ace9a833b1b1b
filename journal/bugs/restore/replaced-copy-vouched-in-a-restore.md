# A replaced copy vouched for a stale one in a restore

**Found by** an independent tester (a model), on real processes.

**How it showed.** A unit had been rebuilt off one server. Its other first server was then marked down, and the third wrote alone, and was `--gone` in a restore. The stale copy was served, and the decision did not name the volume.

**Cause.** A lone copy on a server that was down waits. But the replaced copy also took itself for current, so the two passed for a pair.

**Fix.** Only copies that have heard as much as the newest count, both for that wait and for naming the volume.

**Test.** `sim` `TestAReplacedCopyDoesNotVouchForAStaleOneInARestore`.

**Cost.** With `--gone`, a true pair also waits if the server of its newest copy was down, and the other's catalog is behind.

**What that missed.** The tester's first form had three servers, so only the one that was gone had heard that the partner was down. The disks are then just as if both had run until the end.
[A later fix](lone-copy-served-after-a-restore.md) makes every such unit wait.

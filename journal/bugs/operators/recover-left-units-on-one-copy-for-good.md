# `recover` left units on one copy for good

**Found by** a tester (a model), on the programs as separate processes.

**How it showed.** Two servers lost only their network in a power cut, and `recover` went on without them. After the heal one dropped the other, and their units took writes on one disk with no rebuild.

**Cause.** A declaration that leaves a server's copies current marks its disk as failed, and only a new process cleared that.

**Fix.** From level 9 the leader clears it once that process has heard of the declaration, and reports a working disk. Below that, `status` asks for the restart.

**Tests.** `TestServersThatWereOnlyCutOffServeAgainAfterRecover` and `TestStatusAsksForTheirRestartInAnUpgrade`.

# An evacuated server stopped a later rebuild in its rack

**Found by** an independent tester (a model), in a lab.

**How it showed.** A server was cut from the gateways and emptied. Later the other server of its rack died, and its units stayed on one copy, "because a whole rack" was failing.

**Cause.** The [brake](emptied-server-held-back-a-rebuild.md) compares how long the two have been down. That is zero for a server that is only blamed, so it was part of every later fault.

**Fix.** An empty server counts only while it is down, and its disk is not declared lost. Timing its fault from the verdict was rejected, since each new leader would start that again.

**Test.** `TestAnEmptiedServerStopsNoRebuildInItsRack`.

**Cost.** If a rack of two is cut from the gateways and one of them is empty, the other is now evacuated.

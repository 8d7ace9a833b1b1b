# Before `upgrade finish`, a restart still ended the wait of `maintenance on`

**Found by** an independent tester (a model), in a lab at level 6.

**How it showed.** As [at level 7](a-restart-ended-maintenances-wait.md): a gateway restarted, the command called a reboot safe, and the reboot gave `EIO`.

**Cause.** Below level 7 a report cannot list the managers that its node has yet to try.

**Fix.** There, if any remaining node reports a manager as cut, the leader takes no process for a route to it until that has reported for 8 s. This needs nothing of the nodes, so old ones are covered too. Doubting every new process would have held the command up after each change of leader.

**What remains.** It rests on a time, and on one node that knows of the cut. If all the cut nodes restart together, none does.

**Test.** `TestAtLevel6ANewProcessIsNoRouteToAManagerThatOthersHaveLost`.

**Cost.** At level 6 with such a cut, the command may wait 8 s longer.

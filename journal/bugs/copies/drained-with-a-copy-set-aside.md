# A server with copies set aside was called drained

**Found by** an independent tester (a model), on real processes.

**How it showed.** A server came back with its disk after `disk-lost`, so its copies were set aside. `node drain` said to take it out, and `node remove` refused.

**Cause.** The drain looked at such copies only on a server that had had a `give-up`.

**Fix.** The list of nodes counts the copies for which `remove` would refuse, and the drain stops with an error if there are any. The plain count would not do:
a dead server's copies are set aside too, in case its disk turns up, and that server can be removed.

**Tests.** `TestADrainDoesNotEndWhileACopyKeepsTheServerFromBeingRemoved` fails without the fix, and `sim` `TestTheListOfNodesCountsTheCopiesThatKeepAServerFromBeingRemoved` checks the count. The tester's script passes.

**Cost.** One field in the API, `undecided`. Such a drain now exits with an error, as the runbook says.

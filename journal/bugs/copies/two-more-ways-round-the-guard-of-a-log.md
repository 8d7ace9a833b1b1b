# Two more ways round the guard of a deputy's log

**Found by** a new tester (a model), who read the new guard of `accept-loss` for each case in which it stands down. Both lost an acknowledged write on real processes, though the deputy then returned with it.

## `recover` gave the deputy up

After a plain power cut the primary stayed dead, and the deputy was late. Other units waited for the deputy's server, so `recover` went on without it. That is the same entry as `disk-lost`, and the guard took it for an operator's word that the log was gone. `status` then advised `accept-loss`, and did not name the deputy.

**The fix.** From level 9 the entry says that the server is only absent. The table of duties then counts on its return, as a deputy or as a dropped copy, until `node disk-lost` says otherwise.
We first thought of the list of units that `recover` leaves to their servers. But that marks the disk as failed, and the server would still have counted as declared.

**Test.** `TestRecoverGivesNoDeputysLogUp`.

## A reverted primary passed for one with every write

The guard lets a primary be accepted unless its disk is known to be old. A restarted primary finds that out only after it has taken its deputy's log. So the very primary that waited for the log passed.

**The fix.** `accept-loss` is refused while the primary says that it waits for a deputy which it cannot reach. It needs no level. At first that was only an absent deputy, but `status` even offered the command for one that ran behind a cut link.

**Tests.** `TestAPrimaryThatAwaitsItsDeputyIsNotAccepted` and `TestNoLossIsOfferedWhileARestartedPrimaryHasNoRouteToItsDeputy`.

# `/own` was ignored on a process's second connection

An independent tester (a model) saw by reading that a connection to `attach`'s socket which joined an earlier one of its process did not claim the volume, whatever its name asked. The simulation showed it: the volume stayed free, and an outdated process got a writable export.

Such a handshake now waits for the claim as a first write would. The tests are `TestAConnectionThatJoinsItsProcessOwnsAsItOpens` and `TestAConnectionThatJoinsAnOutdatedProcessToOwnIsReadOnly`. The cost is that it needs a leader, unless the process is the owner already.

# The guest of a deleted shared volume wrote into its namesake

An independent tester (a model) deleted a shared volume while its idle guest had no connection, made another of that name, and had a second client fill it. The guest then reconnected and overwrote that data, through a gateway and through `attach`.

Nothing remembered a shared volume's clients. [Now the roster does](lost-sharers.md), and `attach` remembers each process. The mirror case was open too: a new shared volume let in anybody.
A first write there now goes through the log if the roster has clients of an earlier volume that it must outdate, and those are refused, even on a connection that was opened before that write.

The tests are `TestAClientOfASharedVolumeDoesNotWriteIntoItsNamesake` and `TestAClientOfAnOwnedVolumeDoesNotWriteIntoASharedNamesake`. The cost is a `readmit` for such a client, as on any other volume.

That check at the first write had holes, and [a simpler rule](stale-writes-into-a-shared-namesake.md) has replaced it.

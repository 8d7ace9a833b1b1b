# The claim of a closed connection took the volume

An independent tester (a model) let a first write wait at a gateway that was cut off, closed that connection, and opened the volume elsewhere. After the heal the old claim won, and the live client got `EPERM` for good, though nobody had written.

A connection's end gave up the writes that were on their way to units, but not those that waited for the claim. Now it ends those too, and cancels the claim.

That cannot recall a claim which is already in the network. Undoing it afterwards comes too late for a write that is refused meanwhile. So the log turns a claim down while a later connection may still become the owner,
and the gateway repeats it only once its client's TCP has answered, or the client has said goodbye. Clients of an `attach`'s socket are not listed, so for them the log keeps only the last generation that it gave.

The test is `TestTheClaimOfAClosedConnectionTakesNothing`. The cost, for a first write beside a later connection, is one more entry in the log and a round trip to the client. It was not measured.

# Returning writers jammed the managers

**Found by** an independent tester (a model), with 4,000 writers on one shared volume.

**How it showed.** Their gateway died. A minute later most were still out, and other volumes' connections failed.

**Cause.** All asked the leader at once, ahead of everybody else. The gateway closed the oldest handshakes to make room, or they ran out of time. Each had cost an entry by then, and cost another for its goodbye.

**Fix.** A gateway lets 32 of a volume's handshakes register at a time, and the leader takes 16 of its registrations and 16 of its goodbyes. One that gives up in line has cost the log nothing.
A client that has named its export leaves the bound for silent sockets, and counts against a larger one. A listener whose handshakes have just filled up waits up to a second before it closes any.

| build, on three busy cores | back within 60 s | the other volume's connections that failed | its longest wait |
| --- | --- | --- | --- |
| Before | 71 | 8 of 9 | 15.7 s |
| With the lines and the second bound | 2,308 | 1 of 22 | 1.3 s |
| And no copy of the writers for a claim that changes none | 3,602 | 1 of 25 | 0.8 s |
| And the listener's wait | 3,383 | 0 of 22 | 1.8 s |
| The same, on six busy cores | 4,000, in 49 s | 0 of 20 | 1.6 s |

Each is one run.

**Tests.** `TestACrowdOnOneVolumeHoldsUpNoOthersRegistration` and `TestACrowdOfRealClientsClosesNoneOfItsOwn`.

**Cost.** A flood of idle sockets delays new clients once, by a second.

**Left.** The promise is 30 s. Each writer comes twice, since a dead gateway cannot say that it stayed idle. Each of its five entries goes through all the volume's writers, and most copy them (`TestASharersReturnCostsTheSameBesideThousands`).

**A second attempt** changed the list of writers in place. These are for one writer's turn in `placement`, on a busy machine:

| beside | with copies | in place |
| --- | --- | --- |
| 10 writers | 14 µs, 13 KB | 8 µs, 7 KB |
| 1,000 | 840 µs, 491 KB | 290 µs, 32 KB |
| 4,000 | 2,680 µs | 1,550 µs |

That passed the test, which counts bytes. But the time still grew with the writers, since a registration also scans the roster a dozen times. And commands read the list after they have let go of the lock, so it would have raced.
We dropped it. A real fix needs the roster indexed by identity, and a fence that does not list every writer.

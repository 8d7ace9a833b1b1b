# Managers that were slow, but never late, were awaited at every write

**Found by** an independent tester (a model).

**How it showed.** With a round trip of 80 ms to the managers, every write took 163 ms in the simulation, and an only copy's reads 81 ms.

**Cause.** A server did without the managers only once they had taken over 100 ms.

**Fix.** After eight rounds in a row of over 20 ms, no request waits for them until a round is quicker. They are still told of each write at once, so they miss only their own delay's worth.
An only copy then asks the gateways at the same time as the managers. A request to the log still waits, and so do writes while the log is over 2 s behind.

One slow round was not taken for enough, since a busy moment would then leave writes with no witness.

**Test.** `TestManagersThatAreSteadilySlowAreSoonNotWaitedFor`, for a pair and an only copy. It also checks that they are waited for again.

**Cost.** While managers are that slow, a write can be acknowledged before they hear of it. A server whose own port or cores are full sees the same, and does the same. Managers that take under 20 ms are always awaited.

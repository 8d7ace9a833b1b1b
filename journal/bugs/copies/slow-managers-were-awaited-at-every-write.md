# Managers that were slow, but never late, were awaited at every write

**Found by** an independent tester (a model).

**How it showed.** With a round trip of 80 ms to the managers, every write took 163 ms in the simulation, and an only copy's reads 81 ms.

**Cause.** A server did without the managers only once they had taken over 100 ms.

**Fix.** After eight rounds in a row of over 20 ms, no request waits for them until a round is quicker. They are still told of each write at once, so they miss only their own delay's worth.
An only copy then asks the gateways at the same time as the managers. A request to the log still waits, and so do writes while the log is over 2 s behind.

One slow round was not taken for enough, since a busy moment would then leave writes with no witness.

**Test.** `TestManagersThatAreSteadilySlowAreSoonNotWaitedFor`, for a pair and an only copy. It also checks that they are waited for again.

**Cost.** While managers are that slow, a write can be acknowledged before they hear of it. A server whose own port or cores are full sees the same, and does the same. Managers that take under 20 ms are always awaited.

**Managers that stall 90 ms of every 95** are still awaited, since a round that falls between two stalls begins the count again. On real processes, for 12 s each, no request failed:

| pause between writes | a pair's median and longest write, ms | an only copy's |
| --- | --- | --- |
| None | 1, 96 | 1, 187 |
| 33 ms | 62, 67 | 62, 66 |

That was left so. Each round stays within the 100 ms that managers are given. A rule that forgave no quick round between slow ones would also fire on a busy machine, and would buy speed with writes that have no witness.

# A deaf server passed for one with a full port

**Found** by CI, where `TestStallOfADeath/deaf` failed once: a request took 493 ms, against a limit of 200. We had run the full suite four times without seeing it.

**How it showed.** Alone, the case failed 16 runs of 200, with stalls of 380 to 600 ms. The others took 40 to 150 ms. `git bisect`, with 70 runs a step, named the commit that has [most managers hear of each write](../../design/managers-as-witnesses.md).

**Cause.** A server that goes deaf while a write waits for the managers gave up on them after 100 ms, and answered the write. What it sends still arrives.
So in the middle of its trial it had "just answered somebody", which is the leader's sign of a full port. The leader then allowed it the long silence of a queue, and examined its port.

**Fix.** That the managers are unheard counts against them only once the server has had a packet from somebody since the wait's first 20 ms. Whoever waits for a server pings it, so a server that is not deaf waits no longer than before. A deaf one waits a second, and is convicted meanwhile.

**A wrong guess.** A packet from those who wait does not always come in time. `TestOnlyOneWriteWaitsForMostManagers` then failed 2 runs of 12, by 20 or 40 ms. So a server that has waited 60 ms, and hears nobody, pings the managers itself.
That test then failed none of 39 runs, and the two with a deaf server none of 155. With every manager away, the wait can still be a little longer.

**Not chosen.** The leader could ignore answers from a trial's first 100 ms. But those are also what saves a server whose port really is full.

**Test.** `TestStallOfAServerThatGoesDeafAsAWriteAwaitsTheManagers` failed 9 runs of 40 without the fix, and none of 40 with it. It cannot fail every time, since over half of all trials end within 100 ms. The first case then failed none of 400 runs, and took 150 ms at most.

**Cost.** None while the managers are prompt. When they are late, a look at the server's sockets until one has a recent packet.

**Lesson.** The simulation is not deterministic, and four passes say little about a test that fails one run in twelve. After a change to every write's path, run the tests that bound times some hundred times.

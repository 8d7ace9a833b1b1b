# An idle server went on doing without managers that were prompt again

**Found by** an independent tester (a model), by reading [the rule for slow managers](slow-managers-were-awaited-at-every-write.md). It was never released.

**How it showed.** In the simulation, the first read after a slow spell and any idle time did not wait for the managers. So a pair that was put back to a snapshot from that time could have answered one read with old data.

**Cause.** Only a round of calls could show that the managers were prompt, and only a request began one.

**Fix.** While they count as slow, a server begins a round every second, as it does while they are late.

**Test.** `TestAnIdleServerFindsThatSlowManagersArePromptAgain`.

**Cost.** One call a second to each manager, from each such server.

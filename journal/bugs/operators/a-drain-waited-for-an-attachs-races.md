# A drain waited for an attach's races

**Found by** a tester (a model), in 4 runs of 4.

**How it showed.** An `attach` had requests that took over 20 ms, and its spare gateway was drained. After 30 s the command still said that the gateway had a client.

**Cause.** Late requests are raced against the spare at least once a second. The `attach` ignored the refusal of such a twin, so the draining gateway stayed its spare, and counted each twin as a client.

**Fix.** A spare that gives a twin back has failed, as one that gives a piece back has, so the `attach` finds another. Not counting refused requests was the alternative, but a drain could then end between a refusal and the request that insists.

**Test.** `TestNoDrainWaitsForAnAttachThatOnlyRacesItsSpare`. The tester's eight drains each ended within 3.2 s.

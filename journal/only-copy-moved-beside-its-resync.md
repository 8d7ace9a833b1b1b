# A drain moved an only copy while its partner was catching up

The check from outside found this by chance, in `last-copy-move-loses-targets` on a busy machine. A unit's second copy lost its disk while the first was being drained. The move ended before the refill,
so the unit had left its server and was still on one copy. The old server kept a spare, so nothing was lost until the scenario erased both.

The planner let the two race. Now an only copy does not move while its partner is catching up, and a move that is under way pauses. A partner that stalls or is out of reach is replaced first, as before.

The test is `TestAnOnlyCopyStaysWhileItsPartnerCatchesUp`. The cost is that such a drain waits for the resync. A move that ends within a tick of the loss can still get through, and leaves its spare.

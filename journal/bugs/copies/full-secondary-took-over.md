# A full secondary took over, and could not serve

**Found by** an independent tester (a model), on real processes.

**How it showed.** Another program filled a secondary's disk. The healthy primary was dropped "because it lacks writes", and the unit gave `EIO` until there was room.

**Cause.** A secondary that had no room for a write asked at once to be the copy that is kept, so as to take that write back. Writes that it had accepted earlier were still waiting for room.

**Fix.** It asks only when all that it has accepted is on its disk. Otherwise the primary drops it as stalled. The request has a cause of its own, so the decision says what happened.

**Test.** The transcripts `fit-to-be-alone` and `space`.

**Cost.** In the second case writes wait about 3 s, as for any disk that stops. The log has one more cause.

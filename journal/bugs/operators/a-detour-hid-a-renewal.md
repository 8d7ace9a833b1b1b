# A detour hid a renewed certificate from the leader

**Found by** an independent tester (a model), who tried the fix for renewals with a link cut.

**How it showed.** Revoking a detoured node's old serial was said to cut it off. Revoking two followers' new serials passed the guard on the quorum, and one restart then left no leader.

**Cause.** At a renewal a node hangs up on the managers, so that a handshake shows them the new certificate. But a detour reopens as a sealed stream from the old pairing, with no handshake.

**Fix.** A node neither opens nor accepts a sealed stream with a manager until they have shaken hands since its last renewal. The detour then runs TLS, as it does after an expiry. Deleting the pairings would have been shorter, but a renewed leader would then forget its followers' serials.

**Test.** `TestAManagerLearnsOfARenewalThroughADetour`, with either end calling.

**Cost.** A handshake for each detour to a manager, at each renewal.

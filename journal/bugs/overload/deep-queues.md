# Deep queues collapsed a gateway

**Found by** an independent tester (a model), on real processes.

**How it showed.** 48 clients each sent 16,000 small reads at once. After 126 s, 173,000 had been served, 40,000 had got `EIO` and the rest had no answer.

**Cause.** Pieces under way were bounded only for each unit. Every 5 ms a review looked at them all, under the lock that every answer needs.

**Fix.** The busy flows share 8,192 pieces equally, and the rest wait in their flows, where no review looks. Each flow may always have one, so their number still has no useful bound.
So reviews also rest for 2 µs a piece.

**Tests.** `TestDeepQueuesWaitInTheirFlows`, `TestReviewsOfVeryManyPiecesLeaveTimeForAnswers`. On real processes the 768,000 reads take 18 s, with no error. We did not measure the two halves apart.

**Cost.** With over 32 busy flows each has fewer than 256 pieces under way. With over 2,500 pieces, failovers and deadlines are noticed later: by 0.2 s at 100,000.

**Not built.** One bound for the gateway, or for each server, first come first served. Units with no route would have held it all.

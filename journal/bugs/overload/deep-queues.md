# Deep queues collapsed a gateway

**Found by** an independent tester (a model), on real processes.

**How it showed.** 48 clients each sent 16,000 small reads at once. After 126 s, 173,000 had been served, 40,000 had got `EIO` and the rest had no answer.

**Cause.** Pieces under way were bounded only for each unit. Every 5 ms a review looked at them all, under the lock that every answer needs.

**Fix.** The busy flows share 8,192 pieces equally, and the rest wait in their flows, where no review looks. Each flow may always have one, so their number still has no useful bound.
So reviews also rest for 2 µs a piece.

**Tests.** `TestDeepQueuesWaitInTheirFlows`, `TestReviewsOfVeryManyPiecesLeaveTimeForAnswers`. On real processes the 768,000 reads take 18 s, with no error. We did not measure the two halves apart.

**Cost.** With over 32 busy flows each has fewer than 256 pieces under way. With over 2,500 pieces, failovers and deadlines are noticed later: by 0.2 s at 100,000.

**Not built.** One bound for the gateway, or for each server, first come first served. Units with no route would have held it all.

## It came back

The script failed again in ca46262b, dae66154 and later: about 50,000 reads were served in 15 s, and then some got `EIO`. The servers were idle, and the gateway spent 340 µs on each read. There were four causes.

| change, each on top of the last | reads served by about 16 s | errors |
| --- | --- | --- |
| None | 51,000 to 71,000 | yes |
| An answer looks at 64 of its path's 500 waiting lines, and lines take turns | 119,000 | yes |
| A review rests for eight times what it took, and a hedge that wins starts none among many pieces | 185,000 | yes |
| It looks at 8 lines of a crowd | 264,000 | yes |
| A stalled line trickles only its share of 8,192 pieces, and a read at a secondary counts as held | 435,000, and all in 28 s | none |

These are single runs on 3 AMD EPYC cores of a machine with a load of 150 to 400, whose stolen time was not recorded.
In three alternate runs on those cores, with at most 1 s stolen, the old build gave `EIO` after 46,000 to 61,000 reads. The new one served all in 27, 28 and 25 s.
`bench io` was too noisy to show a change. Small reads for each core were 11.7, 11.4 and 17.1 thousand a second before, and 16.7, 13.9 and 11.5 after. Reads of 1 MiB were 606, 715 and 702 before, and 616, 578 and 482 after. The host stole 0.4 to 2.3 s in the old runs, and 0.9 to 12 s in the new.

- **The errors** had a cause of their own. A read that goes straight to a secondary has no primary, so the deadline took it for one with no route. One that had waited 15 s in its flow failed at its first review, and took the flow's queue with it.
- **The trickle** is for a unit that stands still. But an overloaded gateway finds each line stalled in turn, and let 256 reads of each past the windows.
- Only the first 32 lines of a path were ever compared, and a line left that list only when it was empty. So the 33rd busy client of one unit could starve.

**Wrong guess.** The trickle was first shared among the lines that are stalled now. They stall one after another, so each still got nearly all.

**Cost.** A gateway with over 32 busy lines sends fewer small requests to a stalled unit. Among over 64 lines of one path, a light client's piece may wait up to 10 ms for room that another has freed.

**Tests.** `fair/crowd_test.go`, `TestSlowReviewsLeaveTimeForAnswers` and `TestAReadAtASecondaryIsNotOverdue`.

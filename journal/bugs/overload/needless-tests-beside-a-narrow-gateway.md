# A narrow gateway had the servers test each other

**Found by** a developer (a model), who put back a bound that an independent tester (a model) had [listed as loosened](../../design/tests-that-had-been-loosened.md).

**How it showed.** While one gateway's port carried 1 MiB/s, the servers sent each other about 95 MiB in 36 s, besides 24 MiB of data.

## Causes and fixes

Each row adds to the last. The figure is what the servers were sent, as a share of what they needed. The test allows 200%.

| cause | fix | sent |
| --- | --- | --- |
| | | 322 to 326% |
| The gateway's check of its port had one limit of 8 s, which its own queue used up. Trials that had passed were thrown away, and made again. And three servers were tried, where two decide. | Each trial has its own limit, and they stop at two. | 231, 259% |
| A trial sent 16 MiB. | It lasts 0.1 s at the same rate, which is 5 MiB there. | 195 to 238% |
| The queue's silences counted as faults, and began [surveys for a sound path](../links/lossy-detours-hide-a-clean-route.md). Every node then probed its wide links with 64 KiB, which its budget gives back. | None begins while the direct link has just delivered its packets late and lost few (`QueueExplains`). | 164 to 177% |

The first also names the gateway `slow` 8 s sooner.

**Test.** `TestPortsThatNarrowSuddenlyCauseNoDecisionAndLittleWaste` showed it in every run. Its case of a gateway now passed 360 of 360.

**On real processes,** on busy cores, a gateway with readers found itself slow after 1.4 s at 10 MiB/s and 5.0 s at 1 MiB/s, with the fixes and without (one run each).
The row `gateway-narrow` of `bench cuts`, at 1,000 IOPS, missed its goal on both builds, with no error. It had the verdict `slow` in 1 trial of 2 before, and in none of 4 after.
That is too few to say whether busy servers fail the shorter trial more often.

**Cost.** If a link with a queue turns lossy, the survey begins up to four of that queue's round trips later. Deadlines grow by as much.
Servers must be within 6 ms of each other to pass a trial for a very narrow gateway, where 20 would do (computed).

## Wrong guesses

We blamed only the trials, until frames were counted by their kind. Two milder rules for the survey were too weak, in eight runs each:

| rule | sent |
| --- | --- |
| Its passes wait for twice the queue | 190 to 204% |
| A link that has passed is not tested again for 5 s | 187 to 204% |
| Both | 187 to 200% |

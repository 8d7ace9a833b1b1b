# Simulations that replay

## The problem

CI refused three of four submissions, each time for a simulation that had passed for us. A seed fixed the faults and the delays, but not the order of goroutines: 300 runs of one story sent 300 different streams of traffic.
So CI played runs that nobody had seen, among 2,500 stories, and Go's test cache could repeat an old pass. A story that fails once in 60 runs cannot be found by running the suite three times, and could not be run again once it had failed.

## The options

| option | result |
| --- | --- |
| Loop new stories before landing them | We did. `TestAnOverloadOfEveryServerStartsNoHedge` passed 200 ordinary runs, and [still had a bug](../bugs/overload/a-moving-queue-was-hedged.md). |
| One thread, with `GOMAXPROCS=1` | Not tried alone. It leaves `select`, tied timers, maps, pools and the collector to chance. |
| Rewrite the nodes as step functions | Only the replica and a few other cores are such. The rest is most of the product. |
| **An overlay of Go's runtime, for tests only** | Built. It changes no product code. |

The overlay began as a prototype by a model that reviewed dae66154, and the figures of the next two paragraphs are that model's.
One goroutine of a bubble runs at a time, and one number picks the next. Some turns end just before one of the product's mutexes, which stands in for races between cores. `select`, timers, maps, pools and every source of random numbers draw from seeded streams.

It costs 6% more processor time. 363 simulations gave the same hashes under other loads, orders and settings. A planted lost update showed in 19% of schedules, against 0.3% of ordinary runs.
With a real fix reverted, 2 of 60 schedules gave CI's failure, and each then did ten times of ten. An earlier version diverged in 2 of 160 runs. Two suspects were removed, a `select` with one channel twice and the collector's interruption of timers, and 580 repeats then agreed. That cause is unproven, so `.ci/replays` plays a sample twice.

Its first run in CI, on overloaded cores, failed. One random simulation of 27 sent the same traffic in the same 1,317,941 turns, but the hash of whose turns those were differed. Four more runs, with other threads and collections, all gave the first hash.
**That is not traced.** Two like goroutines may have changed places, or one that never takes a turn, such as an iterator's, may have shifted the others' numbers. No result could have differed, so the check now compares the traffic and the count of turns.
It also leaves the long random simulations out, since a check of the test bed should not be the likeliest thing to stop a landing. A real failure of one of those, in the same run of CI, then replayed exactly, alone and with logs.

## What it found at once

| story | schedules that failed | cause |
| --- | --- | --- |
| `TestAGatewayKeepsItsRoundsAmongJitterAndIsQuickAgainAfterIt` | 2 of about 120, with CI's very message | The product's |
| `TestAnOverloadOfEveryServerStartsNoHedge` | 2 of 150 | The product's |
| `TestPortsThatNarrowSuddenlyCauseNoDecisionAndLittleWaste/servers` | 0 of 60. At dae66154 it was 4 of 39. | |

One fresh schedule of the whole suite had [one more failure](../bugs/copies/a-page-outlasts-its-wait.md), and CI's own schedule had found [a wasted race](../bugs/overload/a-woken-server-raced-for-nothing.md). Both were the product's too.

The second story shows why schedules are not only a replay. Go starts goroutines almost in order, so ordinary runs had always spread a flood's first requests evenly.

## What it had weakened

An independent check (by a model) found three tests that the overlay had made weaker, and that still passed.

- Every bubble began with the same streams. So a test that loops 20 times played one run 20 times, and `known.Rarely` retried nothing. Each repeat now has streams of its own.
- A range over a map had one order outside bubbles too, which blunted the check that two managers reach the same state. It is random there again.
- RDRAND was replaced in the test of RDRAND. The product has since stopped using it.

## What stays exposed

- A fixed schedule alone would make the suite weaker, since CI once drew a fresh one each time. So a new story passes 100, and the suite is swept with fresh ones outside CI. One pass of it takes 88 minutes of processor time (AMD EPYC), so twenty take an hour of 32 cores.
- Any change to the product may draw another run from the same number. A story that fails 1% of schedules still fails 1% of commits, but its author sees that first.
- With and without AVX-512, a story had the same hashes. Without AVX2 the nodes choose another cipher, and play another run. So does a processor with no AES instructions, which hashes maps differently.
- Real clocks still judge the labs, the guests and the check from outside.

# A late leader still convicts

**The problem.** [On 383 machines](where-the-time-goes.md), an isolated rack and a paused server were not marked down in 4 s. A killed rack took 0.9 to 2.6 s, server by server.

**How we found it.** The leader's log had the killed rack's rounds. Their probers had spoken after 60 to 230 ms, and each round then took 400 more. So its questions to everybody ran into their limit of 120 ms:
its own port was 0.88 busy. That left no trace for the other two faults, since an undecided round logs nothing. So we added one kind of noise at a time to a simulation of 20 servers and 5 gateways under load.

| ms until all are marked down; one story each | rack isolated | server isolated | paused | rack killed |
| --- | --- | --- | --- | --- |
| Round trips of 2 to 10 ms | 120 | 150 | 390 | 80 |
| And every node has hiccups of up to 300 ms | 110 | 160 | 560 | 100 |
| And one gateway has a long queue | 170 | 330 | 470 | 100 |
| And the leader's round trips are 10 to 90 ms more | 340 | 630 | 830 | 190 |
| **The leader's are 140 ms more,** with the first row's noise | 2,620 | 2,590 | 1,070 | 1,110 |
| The same, with the queue | **over 10,000** | 5,720 | 2,270 | 810 |
| The same, with the queue and hiccups | **over 10,000** | 5,430 | 2,860 | 1,350 |
| Those three rows now | 740, 740, 600 | 880, 1,600, 1,930 | 910, 1,540, 1,870 | 700, 780, 2,580 |

So jitter, hiccups and queues were not the cause, though we had suspected each. A verdict takes about five of the leader's round trips, which is 700 ms there.

## Causes and rules

| cause | rule |
| --- | --- |
| A machine that answers no connection is convicted only once its accusers have replied to a recall. They had 120 ms, so every round ended undecided. A killed server's port refuses, so its rounds did not wait for them. | A recall lasts while replies keep coming, for up to a second. Each reply gives the rest as long again. |
| The classifier should then have stepped in after 2.6 s. But a queue at any one port gives every silent node the benefit of the doubt, for up to 8 s. | None. The rounds no longer need it. |
| A rack's round had 260 ms in all. | The time of its recalls is not counted. |
| A request lasts 500 ms, so a verdict often came after its asker had gone. The next asker then waited behind a new round on the rack, and ran out of time too. | A verdict that stands is used at once. |
| If the next asker was served in another way, the verdict never entered the log. The new story of a paused server failed so in 1 run of 60. | After a round of over 500 ms, the leader commits the verdict itself. |
| Among long hiccups a paused server is missed for 2 s before it is given up. Only the time within probes counts, and a round ends after 3 s. With ten probes it ended first, and began again from nothing. | Once a prober knows that the machine accepts connections, its next probe lasts for all the rest. |

Without the first rule, `TestALateLeaderStillGivesUpWhatIsIsolated` fails in every run. Without the last, the story of a paused server fails in two of three.

Each undecided round also had both servers' ports tested, with a dial every 25 ms. That was the ninth of the leader's CPU that [we had not traced](a-lost-racks-bystanders.md#what-stands-in-the-way).

## On 383 machines

Both isolated racks were then marked down: after 1.1 s, and at the full load after 1.9, where the leader also changed twice. A paused server took 0.6 to 1 s, and once at the full load over 2.

But during an isolation the leader made 3,200 to 8,300 dials a second, in place of 100, and its round trip grew from 10 ms to 49. No dial is quick then, so every doubted server is dialled again and again.
Dials that follow a late one now share a budget of 1,000 a second. In the test, 200 late ports cost under 4,000 dials in 2 s, and not 16,000. That has not run on real machines.

## What failed

A slow recall first counted as no evidence if a tenth of those asked were out of reach. One gateway behind a queue was enough for that, and its excuse lasts. An isolated server then took 4,020 ms, and a rack 5,340.
It is now a quarter, which is what the old rule came to.

## What is left

- A paused server among long hiccups still waits for 2 s. Nothing tells it from one more hiccup, and quick drops are meant to serve its clients meanwhile.
- A quick drop needs its asker to answer the leader within 10 ms. So a leader as late as this one grants few.

# A stale copy behind a lossy link holds up its unit

**Since fixed:** see the end.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A rack was cut off until its units were on one copy elsewhere, and then lost half of its packets. Writes to those units waited 10 to 23 s, some with no change of epoch. In other runs some got `EIO`.

**Cause.** A learner is sealed as soon as no chunk is needed, however many forwarded writes it has yet to answer. From then on it is required, and the next write waits for that whole backlog.
The backlog is limited in bytes, to about 4 MiB, and not in time. Any answer of its server, to any unit, resets the stall timer, and a learner whose backlog trickles in is not dropped as suspect. The witnesses' test for lossy servers decides only which counted copy is dropped.

In a trace of the simulation, a learner was sealed with 3.2 MiB unanswered, and its seal landed 24 s later. The unit's writes waited 25 s. Another had 1.7 MiB, and took 21 s.
On real processes, one was sealed with 0.7 MiB, and was dropped 18 s later with none of that answered, while its timer was reset again and again. Writes waited those 18 s.

**What failed.** Dropping a learner whose seal has not landed in a third of the deadline. That is safe, since the log has not been asked yet. But a link that is only narrow has the same backlog at every seal,
so its copy does not rejoin while the writers go on: `TestAResyncEndsBehindACrawlingLink` failed in 4 runs of 4. It was taken out again.

**Not tried.** Sealing only once the backlog is short, and slowing the writers until it is. That needs a new phase in the job that fills a learner, and a rule for moves, whose writers are not slowed.
Slowed writers also wait for the lossy link, and so do all writers once the copy has rejoined.

**Test.** `TestAStaleCopyBehindALossyLinkHoldsUpNoWriter` was then expected to fail. Losses are random, and it showed the bug in 21 runs of 24. It always requires that the copy rejoins once the link is mended. A later fix made it pass.

**Cost.** No fix, so no cost.

## A lossy learner passed for a narrow one

That test later failed in 9 runs of 168, with writes of 11 to 23 s. Those that we printed came after a minute or more. A learner that has not faltered for 30 s may hold writers for 25 s, not 5, so that a narrow link can finish.
A link that loses 45% of its packets went that long by luck. It now earns nothing while its connection resends a quarter of its packets. In 186 runs the longest write then took 5.1 s.
An earlier loop of 107 runs had shown nothing over 7.5 s. We did not find what had made the luck more frequent since.

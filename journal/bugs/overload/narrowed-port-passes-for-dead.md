# A port that has just narrowed passes for a dead machine

**Found by** `TestEvenlySlowServersBlameNobody/narrow_links,_one_unit`, which now and then saw an approval of degraded writes: once in about 760 runs with logs. It is older than hedges, and makes no reads.

**Cause.** About 0.1 s after every port dropped to 1 MiB/s, a server accepted no connection in time, and the leader asked everybody what they had heard from it.
The three gateways and one idle partner answered within 6 ms, and had had no packet for 53 ms. That was a majority, so the leader waited as long again and convicted.
The partner whose writes filled the port was hearing it all the while. But its answer was behind those same writes. So the only nodes that can speak for a full port are always the last to reply.

**Our first guess was wrong.** We took `leastSilence`, 50 ms, for too short, since the largest packet takes 62 ms at that rate. The simulation's take 16. Raising it would have slowed every failover, and left the cause.

**Fix.** If the suspect's machine accepts no connections, the question also waits for every server that has asked to drop it. Those are known to live, so a death costs no more.
If one has not replied in 120 ms, the round ends undecided. The story's first 0.6 s failed once in 500 runs before, and never in 2,000 after.

**Test.** `TestAServerThatOnlyALatePartnerHearsIsNotGivenUp` failed 10 times of 10, and now passes 100.

# A port that has just narrowed passes for a dead machine

**Found by** `TestEvenlySlowServersBlameNobody/narrow_links,_one_unit`, which now and then saw an approval of degraded writes: once in about 760 runs with logs. It is older than hedges, and makes no reads.

**Cause.** About 0.1 s after every port dropped to 1 MiB/s, a server had accepted no connection, and nobody had had a packet from it for 54 ms. The leader convicts after `leastSilence`, 50 ms.
That is sized for 2 MiB/s. At 1 MiB/s the largest packet takes 62 ms. The longer patience for a known queue had not begun.

**Not fixed.** A longer `leastSilence` should cure it, and would be waited out whenever a machine dies. Neither was measured. So that case of the test still fails now and then.

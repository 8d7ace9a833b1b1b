# A narrow sound route was given up as lossy

**Found by** a developer (a model), in `TestANarrowRouteIsFoundAmongLossyOnes`. At 1 MiB/s it failed 11 runs of 520. It was never released.

**How it showed.** Calls still took 10 to 16 s half a minute after the fault, though the only clean path had long been found.

## Causes and fixes

A narrow path's silences count as faults, so that it is surveyed again. But three rules then took the calls off it, and each time they began again from their first byte.
All now hold back while the path's queue explains its silence (`awaitsNarrowPath`). Each row adds to the last.

| the calls left because | runs that failed | runs with a call of 6 s or more |
| --- | --- | --- |
| | 11 of 520 | 82 |
| Faults that outlast a survey [make a link give up on detours](../links/lossy-only-copy-answered-nothing.md). | 1 of 240 | 5 |
| After any fault, the direct link was preferred once it had no strike. | 2 of 300 | 3 |
| One survey named another path, by a lossy link that had not been tested yet. Two running must now name it. | 0 of 400 | 5 |
| Those three apply only while some node has timed a queue that loss does not explain. | 0 of 200 | 0 |

The second gained nothing that these runs can show. It answers one traced run.
The last row is for a server that loses 60% of its packets, in a lab. Without it the longest waits were 21 to 30 s, beside 14 to 25 before any change. With it they were 19 to 35, beside 19 to 26, and each build failed one lab of seven. So a small cost there is not ruled out.

The last two rows' builds, and those labs, also had [fixes for a narrow gateway](needless-tests-beside-a-narrow-gateway.md) that are not in the product.

**Tests.** `TestANarrowPathIsKeptWhileItsQueueExplainsTheSilence` and `TestANarrowPathYieldsOnlyToOneThatIsFoundTwice` have the rules, and fail without them.

**Cost.** A lossy path that passes for a narrow one is left a survey later, which is about a second.

**What remains.** One of the third fix's 400 runs took over 9 s of its 10, so the test may still fail rarely. Simulated surveys are often wrong, probably because `socket.Segments` reads only a real kernel.
So a simulated probe that is repaired quickly shows no loss. Giving the simulation that counter comes next.

**A later attempt, which failed.** With those fixes the test failed 1 run of 2,000. In three slow runs that we traced, the calls left the right path for the direct link within the first 15 s, since every route counted as lossy.
The three other slowest runs and the failing one, traced only from 20 s on, kept their route. So what is late is probably the backlog of those first seconds.
We let `awaitsNarrowPath` overrule `allLossy` in `held`. Then 2 runs of 500 had a call of 6 s or more, beside 4 without, and one of each took over 9 s. That shows no gain, so it is not in the product.

# The patience with the managers follows their round trips

## The problem

With dae66154 on 48 busy machines, 45% of requests fell back to the servers' own rounds. [A patience for jitter](rounds-among-jitter.md) and [a floor for fleets](a-fleet-that-kept-its-managers-late.md) had come since, so we measured first.

| 48 machines at 33,750 and 67,500 IOPS, in about 8 s each | dae66154 | 1dade88c |
| --- | --- | --- |
| Servers' rounds | 40,679; 53,433 | 327; 113 |
| Times that a gateway found the managers late | 239; 664 | 2; 1 |

So the fall-backs were gone. Three faults were left, in what had become three rules.

- A server makes no round until it is needed, so it had measured nothing. Its first round got 10 ms, however far away the managers were.
- The floor of 0.2 ms for each node held even where round trips were short. Paused managers cost a quiet fleet up to 200 ms.
- [The trap](a-fleet-that-kept-its-managers-late.md) could still close, through posts. A server sent one each millisecond, and 16 at a time, to managers whose ports were full.

## The rule

`member/patience.go` has one for gateways and servers. The patience is the longest of these, up to 100 ms.

- 10 ms.
- Twice the second longest of the recent rounds, as before.
- Three usual round trips, and one more for every 32 nodes. The usual one is the median of the last seven, and **reports count as well as rounds**.

Managers that are steadily slow still earn nothing. Steadily slow now means over 20 ms, or over 0.2 ms for each node, so the old floor has become the most that a fleet will learn.
A server posts at most twice in a usual round trip. A gateway that takes a unit's rounds back from its primary allows six round trips more for that.

## What each part gains

These are simulations, in virtual time. The fleet has 120 gateways and 60 servers, 24,000 writes a second, round trips of 2.2 ms with a slowest 1% of five times that, and managers' ports that carry 16,000 calls a second.

| | before | after |
| --- | --- | --- |
| No floor: a write as all managers pause, among 126 quiet nodes | 54 ms | Under 42 |
| Reports: a server's first round, with managers 14 ms away | It goes on without them | It waits |
| Fewer posts: a manager's packets in five round trips of 40 ms | 363 to 379 | 119 to 133 |
| Fewer posts: the median write in the second of a pause of 150 ms, with 40 gateways | 38 to 43 ms | 21 |
| All three: the same in the fleet; and with round trips of 7 ms | 72; 63 | 21; 46 |
| The fleet's servers' rounds in a second with no fault; and with 7 ms | 0; 137 | 0; 16 |

**The price.** A quiet fleet whose managers suddenly slow down now falls back until two rounds have ended, where the floor had hidden that. With a step to 22 ms among 166 nodes, the primary made three rounds.
Where managers usually take 5 to 20 ms, their pause costs up to 1.7 times what it did. Neither was timed on real machines.

## Options that were not built

| option | why not |
| --- | --- |
| A fixed 100 ms | Paused managers would cost more than a frame everywhere. |
| Learn from all steady slowness | Managers that are 40 ms away would add that to every write. |
| A gateway passes its patience on with each request | It needs a level, and a gateway that is cut from the managers knows nothing of the server's way to them. |
| The kernel's round trip | It misses the manager's own queue. |
| Posts that thin out as the oldest ages | A paused manager's kernel holds acknowledgements back for 10 to 20 ms, so this would slow the case that must fit a frame. |

## Wrong guesses

- We expected the fall-backs to be the job. The counters said that they had been mended.
- Taking the floor away made `TestAGatewayOfAFleetKeepsItsRoundsWhileTheManagersAreSteadilyLate` fail in some schedules, with 31 servers' rounds. The gateway gave up asking again after four writes' time, which is less than the primary's rounds take where the managers are distant.
- Our first story for the posts timed a small fleet's recovery. With its port scaled down, each node's calls took twice the 0.2 ms that is allowed, and runs on either side differed more than the rule did. The story now counts packets.

# `attach` races a slow gateway against its spare

**The problem.** `attach` [leaves a gateway](changing-gateways.md) that falls silent or gives a piece back. One whose port narrows does neither: it answers every ping, and serves everything, slowly.
Its [verdict](slow-gateways.md) takes seconds, and never comes if only writers fill the port. In a simulation a film then waited 2 to 8 s, and up to 15 s if a server's port narrowed too.

We had been told that a gateway which paused together with a server cost 350 ms. That was the server's share. With quick drops the pair cost 40 to 45 ms before any change here.

## The rule

When a request has waited 20 ms, the newest pieces at its gateway are sent through the spare too (`gateway/rival.go`, and the policy in `gateway/hedge/rival.go`).
A piece counts for the spare if its own gateway has not answered 5 ms after the spare did. The spare wins if those bytes moved half as fast again as the workstation has just been served. After two wins in a row it takes over, with all the pieces.

Writes race too. A write has its number before it leaves `attach`, so the copy that a narrow port holds for seconds is refused or ignored when it arrives. The tests write each block again meanwhile, and read it back after the queue has drained.

A race ends after 40 ms, and takes what the client moves in 31 ms, between 256 KiB and 1 MiB. While requests stay late, the rest after a lost race doubles from 20 ms to 1 s, unless the client's rate collapses. Lost races may cost a thirty-second of the bytes served, and 2 MiB a second more.

## Options

| option | result |
| --- | --- |
| Hedge only reads | Rejected on paper. An ingest has none, and it is the case that the verdict misses. |
| Move a late piece, with no second call | Rejected on paper. In a failover the spare would have to find the silent primary again, which adds about 15 ms to the commonest stall. |
| Race pings, or echoes | Rejected on paper. They test one leg, and not the gateway's links to servers or its processor. |
| Call a piece late after four times the median | Rejected on paper. Twenty slow samples double a median, so a port that is missed at first is missed for good. |
| **Race real pieces, and compare rates** | Chosen. A client's own port or appetite slows both gateways, or leaves the rate high. |

## Measured in the simulation

One `attach` has three gateways and three copies, and its gateway's port narrows for good. These are the longest waits in ms: the range of three runs before, and the median of ten now.

| load | MiB/s, and queues | before | now |
| --- | --- | --- | --- |
| Reads of 1 MiB, 62 a second | 4, one for each connection | 6,343 to 8,363 | 37 |
| | 25, the same | 2,221 to 2,415 | 37 |
| | 25, one in all | 66 to 92 | 37 |
| Writes of 256 KiB, 200 a second | 4, one for each | 3,716 to 4,075 | 44 |
| | 25, the same | 974 to 1,112 | 32 |
| Reads of 32 KiB, 1,000 a second | 25, one in all | 245 to 280 | 33 |
| Writes of 32 KiB, 1,000 a second | 4, one for each | 1,282 to 1,609 | 48 |
| | 4, one in all | 28 to 38 | 49 |
| The first two loads, and a server narrows too | 10, one for each | 4,592 to 14,882 | 88 |

One queue for all connections holds the pings back too, so the old rule often worked there, and in one row it was quicker.

Where the cause is elsewhere, 2% of the pieces were sent twice among servers that hiccup, 12% with disks that take 60 ms, and 11% when the workstation's own port was full.
Those are small pieces: the last was 5 MiB of 150.

## Measured on real processes

Eight labs had four AMD EPYC cores each, three copies, and the editing mix at half of its peak, 2,070 requests a second. Races had no time limit yet. These are the median and the worst of eight trials, in ms, and the target is 100 and 200.

| the gateway | at the fault | |
| --- | --- | --- |
| Pauses | 32, 42 | 238 once, as it returned |
| Pauses with a server | 92, 211 | Up to 239 as they returned |
| Narrows to 4, 10 or 25 MiB/s | 108, **1,175** | Six trials took 53 to 167. Both long ones were at 4 MiB/s. |
| Narrows with a server | **347, 1,123** | |

Before, three trials of a narrow gateway on a busy machine took 122, 468 and 1,502.
A trace of one long trial showed `attach` leaving at once, and going back to the narrow gateway when the next one hiccuped. Each race then waited 240 ms for one piece. The limit of 40 ms follows from that, and has not been timed in a lab.
The next step is to keep away from a gateway that has just been left, while any other answers.

## Wrong guesses

- **The spare's answering first is not a win.** When a slow disk commits, both gateways answer together, and the spare is first half of the time. With disks of 60 ms, 371 of 2,375 pieces went through other gateways. Hence the margin of 5 ms.
- **Racing only the late pieces failed near the limit.** At 25 MiB/s for a load of 31, the late ones are about to be answered anyway, and the wait stayed at 245 ms. The newest have the whole queue before them.
- **A budget that only served bytes refill ran out when it was needed.** On a noisy machine, lost races spent it, and a port of 10 MiB/s then took 1.7 s to earn the next. It now grows with time too.
- **A gateway that has been left keeps its pieces** while it answers, which cost 395 to 466 ms in about one run of ten. Those now race against the current gateway.
- **A race on the workstation's own full port slows the gateway that it judges.** So the spare's bytes count in the rate that it must beat.
- **The rest of the pair's stall was the server's.** A narrow server seemed prompt to units that are seldom written, was given its catch-up point, and then held a write for 200 ms. Its lag now ends that as it would a counted copy's: 146 to 268 ms became 77 to 95.

## Limits

- A gateway that is short of CPU, and serves only requests of 4 KiB, loses no race by enough. `attach` leaves it at its first silence.
- Plain clients have no spare, and stay.

## Later changes

A gateway that has lost a race is now shunned for 10 s, and one that was left for its silence for 1 s. Pieces go back to it only if the next is silent for over 80 ms, gives them back, or loses a race to it.

Traces of the editing mix showed two more causes. A race took the sixteen newest pieces, which were often all of 4 KiB and showed no rate, so a port of 25 MiB/s won nine races in a row. It now takes the largest.
And a unit that any gateway had once given back was never raced. With all three changes a narrow gateway cost [48 to 56 ms, and at worst 98](where-a-pauses-time-goes.md#measured). With the first alone, the worst had been 275 to 636.

A race's time now [leaves out the distance and the server's time](../bugs/overload/a-spare-could-not-win-on-busy-machines.md), without which no spare won on busy machines.

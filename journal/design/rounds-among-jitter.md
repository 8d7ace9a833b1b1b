# Rounds among jitter

**The problem.** A gateway gave the managers 10 ms for a [round](gateways-make-the-rounds.md), and a server 20. On [machines whose hosts were busy](deputies-on-many-machines.md), a bare round trip took 4 ms, and one in a hundred took 30.
So each gateway found the managers late 8 to 12 times a second. It then sent its waiting writes again, and left their rounds to the servers, of which there are more, and which share less.
The managers got five times the rounds, and so stayed late. The servers found them late too, and went on without them: the guard against reverted disks was off for part of each second, with no fault at all.

We knew from the counters: 800 rounds a second by gateways, and 6,700 by servers, which should make none. The servers' own breakdown gave the managers 8 of a read's 14 ms.

## The rule

The patience is twice the second longest of the recent rounds, from the old figures up to 100 ms. A delay counts half as much after each 2 s.
It counts only once a round of under 20 ms has followed it. So steadily slow managers are still soon not waited for, and one pause or outage teaches nothing.

60 servers on 15 machines, 6 gateways and 225 clients at 22,500 IOPS, with no fault. f19b8d73 took turns with this change alone. Every answer was right.

| | before | after |
| --- | --- | --- |
| The median request, ms | 47, 32, 48 | **23, 25, 20** |
| The slowest 1%, from | 309, 137, 216 | 119, **182**, 94 |
| The longest of a usual second | 865, 308, 410 | 254, **546**, 229 |
| The first second of a server's pause | 1,088, 790, 779 | 394, 606, 488 |
| Servers' rounds a second | 6,735, 7,856, 6,589 | 155, 4, 1 |
| Times a second that a server went on without the managers | 97, 74, 105 | 0, 0, 0 |
| Messages a second, thousands | 176, 172, 160 | 125, 127, 121 |
| A manager's machine, cores busy | 1.26, 1.29, 1.01 | 0.78, 0.88, 0.65 |

The hosts took up to 2.6 of a machine's 4 cores, and their load changed from turn to turn.

**The price.** If most managers stop amid such jitter, a request waits up to 100 ms at its gateway and 100 at its server, in place of 10 and 20. Where rounds are quick nothing changes.
Two pauses of the managers within a few seconds also make the next one dearer.

## Options that were not built

| option | why not |
| --- | --- |
| Take the links' pooled delays (`health.Crowd`) | Only fleets of 40 keep them. And they say nothing when the managers are late only for the servers' own rounds, which is the trap. |
| Four times the median, as hedged reads have | The tail was eight times the median. |
| A longer fixed patience | Paused managers would cost more than a frame everywhere. |
| Learn from every late round | Managers that are steadily 40 ms away would then add that to every write. |

## A wrong guess

Our story first gave the gateway one second to learn, and the servers then made 1,003 rounds in the next two. After seven seconds they make none.
We believe that the first late round has the managers refuse the gateway's next receipt, which leaves the unit's rounds to its server for 5 s. That makes each mistake dearer than we had thought.

At full size this was not enough: see [a fleet that kept its managers late](a-fleet-that-kept-its-managers-late.md).

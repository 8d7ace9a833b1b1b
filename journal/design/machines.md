# Machines with many disks

A server is one disk, and everything counted servers. Eight on one machine that lost one gateway were "many", so a healthy gateway was fenced. When they lost all, that was over the brake, and nothing moved.
A dead machine with two disks, among 18 servers, left its units on one copy for good.

One process for each disk stays. Boots, old disks, `disk-lost`, capacity and slowness all go by server, and a hung disk stops only its own process. Several stores in one process would need all that keyed again.

## Naming a machine

| default | why not, or why |
| --- | --- |
| None | The wrong verdicts would stay for whoever missed the setting. |
| The host name, or `/etc/machine-id` | Clones share them, and a rack of clones would count as one machine. |
| The kernel's boot ID | It changes, and nobody can type it. It is the check: `status` warns if one kernel has two machines' names. |
| **The host in `address`** | An upgraded cluster needs no edit. On loopback each server is its own machine. |

A machine is its name and its rack, so a slip never joins two racks. Copies are still kept apart by racks alone.

## Verdicts

The plan was one row of the matrix for each machine, cut wherever any of its servers is. But then a few stray links on different servers add up to "many", and a rule against one port blames the disks beside it.
So rows stay with servers. A gateway counts machines, as do racks and the brake, and a server is blamed for its own cuts. The test that blame holds however unknown cells turn out passed on machines at once.

`bench verdicts --disks 4` puts a machine in place of each server of the labelled patterns, up to 1,600 servers.

| | patterns with a mistake | server faults named | healthy nodes fenced or evacuated |
| --- | --- | --- | --- |
| One disk | 0 of 1,000 | 158 of 158 | 0 |
| Four, counted as servers | 26 of 300 | 152 of 240 | 0 |
| Four, counted as machines | 3 of those 300; 11 of 1,000 | 632 of 632 | 0 |

All eleven have 640 servers or more. In six, a fault on mostly idle links gets no verdict or loses it early. In five, a verdict is lifted 31 to 33 s after a wide cut heals, where 30 are allowed: the budgets for redials are shared among four times as many nodes.
That model does not divide the gateways, as real servers do.

Counting only machines would have tightened the brake on rebuilds: on three machines of eight, two dead disks would be too many. So dead or slow servers must be too many by both counts, which is never stricter than before.

## Probes and relays

At 1,600 servers each probes one gateway a round, and takes 120 rounds for its row. Fixed shares would leave most links unprobed, and a dead server's share too. So a machine's servers move on a share at a time by their common clock.
A gateway then waits up to 59 rounds for a machine of four, and 123 for one server. The leader has the neighbours check each new cut, so they need no link to each other for it.

A machine's servers stand evenly round the ring of buddies, and a relay on either end's machine is tried last. Leaving those out could leave a server with no buddy.

## Ports

A server that doubts its link has others do ten times its work. With twelve disks that is less than its own port carries. These are single runs of 20 s: three machines of twelve, four cores, and 60 MiB/s of writes.

| | counted as servers | as machines |
| --- | --- | --- |
| Every port at 10 MiB/s | 11 false findings, 28 decisions that dropped copies | None |
| One port at 4 MiB/s | 12 `down`, 10 lifts, 1 `slow`; longest wait 0.28 s | 11 `slow`, 1 `down`; 0.31 s |
| One port at 1 MiB/s | 11 `down`, 1 `slow`; 3.7 s | The same verdicts; 1.9 s |

The lab's throttle had to become the machine's for this, and to spare packets within a machine. The simulation still gives each server a port.

`moves-server` now counts a machine's moves, which needed no new setting. The rate did: 200 MiB/s suits one disk and wastes a port of 24. Memory stays each server's own setting, and the guide multiplies it.

## Placement

With shares of a batch by server alone, one of twelve machines led 5 units of a group of 12. With shares by machine too, it leads 1.

For partners, a unit that is shared with a server's neighbour counts against it with some weight:

| weight | of a server's rebuild, from one of 40 machines of 8 | units that two servers share on 3 machines of 8; 10 is even |
| --- | --- | --- |
| 0 | 15.4% | 12 |
| 0.5, at the candidate's end only | 10.6% | |
| The same, with a cap on partners on one machine | 11.0% | |
| **0.3, at both ends** | 5.5% | 13 |
| 0.5 | 4.5% | 80 |
| 1 | 3.5% | 80 |

The cap was a wrong guess: the trouble was that a server is also chosen by others, who did not look at its partners.

`lab chaos --seed 2` narrowed a machine's port, and a stalled copy was sent to the next disk behind it, where it stalled too. There it had no other place, and the check was wrong to count that server as a spare. But such a copy now prefers another machine.

## At 1,600 servers

On a busy Xeon, with 400 machines, 120 gateways and 324,000 units (`BenchmarkClassify`, `BenchmarkMachines`):

| | ms |
| --- | --- |
| Classifying, healthy or with half the links flapping | 1.7, 3.8 |
| Placing a volume of 36 units | 2.6 |
| A whole plan: idle, a dead machine, a dead rack | 3.4, 6.5, 35 to 49 |

The last is spent walking stale units, under the lock that failovers need, and is the next thing to cut.

Not done: no real or simulated fleet of this size has run. Connections, first handshakes and the budgets for reports and redials still grow with servers. Beyond 1,600, a machine's servers must share their links.

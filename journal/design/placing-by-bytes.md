# Placing by bytes, and evening out unasked

Writes met `ENOSPC` in clusters that were 4% and 25% full. Trials found three causes:

- A volume had at most 16 units, so a unit of a 20 TB volume was larger than a 1.92 TB disk.
- The allocator counted copies. With volumes of 20 GB to 20 TB, 400 servers were promised 1.2 to 12.8 TB.
- It always took the lightest server. So a new one got a copy of all 12 units of the next volume, and all 48 units of a rebuild.

## Bytes and small units

`TestVolumesOfAllSizesArePromisedEvenly` promises 400 servers 6 TB each, in such volumes. The figures are parts of the mean, with two copies.

| allocator | servers are promised | the most that one partner shares |
| --- | --- | --- |
| Counts, old units, 10 partners | 0.31 to 1.99 | 0.73 |
| Counts, old units, 40 partners | 0.33 to 2.28 | 0.37 |
| Bytes, old units, 40 partners | 0.93 to 1.20 | 0.37 |
| Counts, small units, 40 partners | 0.97 to 1.03 | 0.034 |
| Bytes, small units, 10 partners | 0.997 to 1.007 | 0.115 |
| **Bytes, small units, 40 partners** | **0.997 to 1.004** | **0.034** |
| The same with three copies | 0.996 to 1.008 | 0.042 |

The guess was that bytes would do most of it. Small units did: one unit of 2 TiB is a third of a server, wherever it goes. Bytes still matter for volumes
that exist, and for those with `--unit-size`. A unit is promised only what its volume reaches, so a 1 GB volume in a 2 TiB unit counts as 1 GB.

A default unit has at most 32 GiB, and a 32nd of the median server. Small servers give a volume no more than 256 units or so, since thin volumes far larger than a lab are common.
The admin API fills the size in, so the log keeps only the old default, for old entries.

**The cost** is eight times the units, 37,800 for 4,700 in that test. At 32 GiB the limit of 400,000 units is 13 PB of volumes at most.
Forty partners are thirty more links for each server. They also make it four times as likely that a second death at the same moment takes both copies of something,
though a quarter as much. For a second death during the rebuild that cancels out, if the rebuild is four times as quick. At 200 MiB/s a sender, the computed rebuild
of 6.4 TB among 40 servers is 24 minutes.

## A new server

Copies are placed in batches: a group of twelve units, or the moves that run together.

| option | why not, or why |
| --- | --- |
| The lightest, by bytes | The new server got 8 or 9 of 12 units, and 48 of a rebuild's 48. |
| The fewest copies of this batch first | Argued only: a small server gets as much as a large one. |
| A penalty for each copy of this batch | Argued only: one that stops an empty server lets a small one fill to twice the mean. |
| Leave out servers above the mean | Argued only: beside one empty server, all the others are above it. |
| **A quota: the server's part of the free room, times the batch, rounded up. The lightest under its quota wins.** | It gets at most 4 of 12 units beside six servers, and at most 8 of the 48. A small server is not the lightest, so its quota of one goes unused. |

Primaries have the same quota within a group, because the server that leads the most of a group sets a stream's pace. A greedy choice left 11 of 12 servers leading the very first group,
which halves the rate. An augmenting path mends that in all 300 groups of the test.

## Evening out

Promises say little of what will be written. In the policy's model, each of 8 servers is promised twice its disk, and a writer fills one server's units after another at 270 MiB/s.

| | the cluster's fullness when the first server is full | moves for each copy written |
| --- | --- | --- |
| No moves; two and three copies | 25% and 37% | |
| **Moves from a server to one that is ten points emptier** | 87% and 90% | 0.35 and 0.19 |

A writer that is faster than the moves' rate can still fill a server first. Stripes make that unlikely, since they divide its rate by twelve.

- The operator's rebalance was not reused. It measures every server and compares all pairs, which is too much for each half second. The reports' fullness is free, so only the fullest servers are measured.
- A move never makes its target the fuller of the two, so none calls for another back. Its cause is automatic, so the log holds it to the cooldown.
  That has a price: a unit that has just moved waits up to five minutes longer for a rebuild.
- **The first version moved four units for nothing.** All servers had filled alike, but their reports are up to a second apart. The gap must now last five seconds.
- **It also took from the wrong servers.** When the new server's slots were taken, the fullest sources found no target and rested, and emptier ones had the next turn. Sources are now compared only with targets that have a slot.
- **An evacuated server is the emptiest.** With no wait, 30 units went back to one whose link still flapped. Both ends must have been free of verdicts and stale copies for a cooldown. A new leader has forgotten that, and is held only by each unit's cooldown.
- Leads were given back only when the whole cluster had been well for ten minutes, which a fleet never is. That now goes by server too.

## Not built

The allocator knows racks but not machines: that would go in `Allocator.bid`. A rebuild's target may hold another unit of the same group, and only a server that is short of leads takes any back.
So after many faults a group can have fewer than twelve primaries.

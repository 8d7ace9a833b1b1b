# Spreading new volumes

**The problem.** In [the fleet's run](where-the-time-goes.md), 10 PB of thin volumes came first, in units of 32 GiB, and then 9,000 tiny busy ones. The median server had 1,990 requests a second and the busiest 14,650.
A tenth had 150 or fewer. The busiest fell behind although their hosts took little from them, and nearly every client had to wait for some of them.

[Placing by bytes](placing-by-bytes.md) takes the server with the fewest bytes promised. After large units, some servers are one unit short, and that gap holds 32,000 tiny ones.
The quota that guards a new server holds only within one volume. So that server, too, got a copy of every new volume, and new volumes are the busy ones.

## The rule

The newest copies are the last 16 for each server, in the order of the volumes. A server that has 1.25 times its share of them takes another only if no other can.
That ranks after trouble, the volume's own quota and the number of partners, and before the bytes. Moves ignore it. The leader works it out from the state, so nothing is stored and no format changes.

100 servers had 175 TiB of old volumes. The figures are the busiest server's new copies, as a part of the mean.

| new volumes | before | after |
| --- | --- | --- |
| 3,000 of 2 MiB | 2.28 | 1.28 |
| 250 of 1 GiB | 2.28 | 1.27 |
| 250 of 100 GiB, with one new server | 4.21 | 1.35 |

On 15 real machines with 30 servers, thin and tiny volumes were made together, once with each build. The fullest server stored 4.0 times the mean before, and 1.7 after.
The busiest had 5,608 requests a second and then 3,644, of a mean of 1,510. We did not trace the rest; a large volume's copies push the others out of the newest. The median request did not change, since no server was overloaded.

Volumes of all sizes are still promised evenly: 0.997 to 1.004 of the mean, as before.

**The price.** A new server catches up through new volumes at only 1.25 times the others' rate. `rebalance` and the moves that even out disks are as quick as before.
With three copies, one partner may share 0.048 of a server, where it was 0.042. Up to a fifth of the servers may still get no tiny volume.

## Options that were not built

| option | why not |
| --- | --- |
| Count every unit as at least some GiB | It mends tiny volumes, but not the new server. |
| Take servers within one large unit of each other as equal | The same. |
| Place by the requests that servers report | It is the real aim, but a burst of new volumes is placed before any of them is busy. Moving hot units afterwards is not built. |
| A slack of 2 | Half of the servers could then have all the new volumes. |

## A wrong guess

We had seen one machine carry three times another's bytes in a twentieth of the fleet, and put it down to the clients' skew. The servers' stored bytes showed that it was placement.

# When most managers die, writes stall for 200 ms

The aim is 42 ms. On a quiet machine, at 2,100 requests a second, a pause of all managers stalled clients for 34, 35 and 35 ms, and their death for 217, 218 and 216.
**Dead ones cannot meet it, while no history of kills, power cuts and old disks may newly give a wrong answer.**

## The floor

Take this history, for any time T below the wait of level 7.

1. Most managers are killed, and a write arrives.
2. T later, every server and gateway loses power.
3. They return on disks from before the write. The managers return, and a client reads.

Level 7 has not acknowledged the write, so the old data is right. A system that stalls for less than T has acknowledged it. No node that knew of it is left, and none can tell this from a plain power cut, so the read is wrong.
Where else the receipt was put does not matter, since any disk may be old. Level 7 waits 200 ms for a lone write. So that is the floor, and ours adds the gateway's 10 ms and the ticks.

Level 7 gives the same wrong answer if the outage lasts longer. So the wait closes only a window of 200 ms, and it is paid once in an outage.

## Options

| option | stall, ms | why not |
| --- | --- | --- |
| Go on after 10 and 20 ms | 34 to 36 | [It was built first.](gateways-make-the-rounds.md#going-on-without-the-managers) 22 of 30 simulated brief outages newly gave old data. |
| Copy level 7's busy servers, which go on after 100 ms | About 110 | It still misses. A primary would also have to know how busy each secondary had been. |
| Gateways or other servers keep the receipt on disk meanwhile | About 35 | It needs one more old disk, but the history above remains. |
| `never_put_back` on the servers | None | It exists, for those whose disks are never reverted. |

Whether a window of 200 ms is worth a stall of 200 ms is a choice of rules, not of design. It is the constant `briefOutage`.

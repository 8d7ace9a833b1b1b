# Probes keep a shared network full

Still open. **Found by** a developer (a model), in [a lab of 100 servers](hundred-narrow-ports.md). `TestAFleetSendsNoMoreWhenEveryPortDropsPackets` counts the bytes.

## A small lab shows it

Take 3 managers, 12 servers and 3 gateways, with twelve clients that each write 4 KiB twice a second. That needs 13 Mbit/s in all. In the nodes' network namespace:

```sh
ip link set lo mtu 1500 gso_max_size 1500
tc qdisc replace dev lo root tbf rate 4mbit burst 32k limit 64k
sleep 5
tc qdisc replace dev lo root tbf rate 24mbit burst 32k limit 64k
```

The network stays full for the 30 s that we watched. Writes wait up to 28 s, and some get `EIO`. At 36 Mbit/s it was still dropping packets by then.

## Cause

Padding. Of the frames' bytes, searches' probes and echoes were about half, and padded handshakes and pings most of the rest. Each node's budget is 128 KiB/s, so eighteen have as much as that network.
A wave's first probe and a handshake are padded even when the budget has run out.

## What failed

Each row is one lab, unless it says otherwise. In health, 5 s have 115 writes.

| build | writes in the last 5 s | `EIO` | the network at the end |
| --- | --- | --- | --- |
| Unchanged, two labs | 43, 37 | 0, 2 | full |
| No short TCP time-out | 55 | 0 | full |
| Padding is cut to 1,500 bytes once a third of a node's connections resend | 64 | 0 | full |
| The same, once two thirds of its links have had pongs that needed repairs; four labs | 24 to 34 | 0 to 5 | full |
| That, or once most of its links are in trouble | 60 | 0 | full |
| That, with no padding at all then; two labs | 97, 92 | 0 | still drops packets |
| As a bound: never more than 1,500 bytes | 55 | 0 | full again, after a calm spell |
| As a bound: only routine visits are ever padded | 108 | 0 | calm after 10 s |

The signs of loss seldom fired: stuck connections are replaced before they answer, and the few that answer look clean. The first of them took the simulation's test from 2 to 4 times the calm traffic to 1.2 to 1.5, so that test alone would have misled us.

Counting the links in trouble does help. But a port with a wrong MTU has all its links in trouble too, and only padding keeps those from passing for healed. So it would trade this fault for a commoner one, and was not kept. We reasoned that, and did not run it.

**Next:** probe bare first, and pad only on a path whose bare probe has just come back briskly. A wrong MTU passes that, and a full network mostly does not.

**Cost.** None, since no change was kept.

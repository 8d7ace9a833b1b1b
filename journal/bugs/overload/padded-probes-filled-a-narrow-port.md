# Padded probes filled a gateway's narrow port

**Found by** a developer (a model), by running the simulation's tests many times.

**How it showed.** `TestRequestsBehindANarrowGatewayPortOnlyWait` got `EIO` in 10 runs of 132. Its 24 MiB of writes, behind a port of 1 MiB/s, took from 25 s to over two minutes, and those that reached the limit on waiting failed.

**Cause.** The gateway is fenced, and hands its pieces to other gateways, to which it has no direct link yet. So it searches for a detour.
A search leaves its probes bare if that peer's direct link has shown a queue, and these had shown nothing. Each probe and each echo had 9 KiB.
In the runs that failed they took about two thirds of the port. The other gateways then stayed silent for over 8 s, and the pieces were sent back and forth between them.

**Fix.** Probes are also left bare while the node's own port is full.

**Tests.** `TestASearchBehindAFullPortLeavesThePortToTheCalls` counts about 700 KB of probes in 5 s without the fix, and 7 KB with it.
The older test had no `EIO` in 136 runs with the fix. In the 16 that were timed, the longest wait was 47 s.

**Cost.** While its port is full, a node may choose a detour that drops large packets, and has to leave it again. Not measured.

**What else was tried.** Counting every peer as congested behind a full port also slows the searches. It did no better, with waits of up to 49 s in 30 runs.

**What is left.** Probes are still padded for the seconds that it takes to see that the port is full.

## On real processes

One gateway of three had its port capped at 1 MiB/s, and a plain client sent it writes of 1 MiB, all at once. Several labs shared four cores. Without the cap, 64 writes take 1 s.

| writes | before the fix | with only the fix | with later changes too |
| --- | --- | --- | --- |
| 24 | 84 to 116 s in 6 runs, no `EIO` | 66 to 100 s in 4 runs, no `EIO` | 38 to 91 s in 4 runs, no `EIO` |
| 32 | `EIO` in 2 runs of 3 | not run | `EIO` in 1 run of 3 |
| 64 | not run | not run | `EIO` in 2 runs of 3 |

So the `EIO` is real, and the fix seems to shorten the waits, but **it does not cure them**. With the fix, other nodes still relayed 34 to 230 MB in all for 24 MiB of writes, against 145 to 283 MB before. We did not find out how much of that was probes, and how much was pieces sent again.
No further fix was tried. The script `eio-behind-one-narrow-gateway-port` shows what is left, and is expected to fail. The simulation served 64 writes in all of 6 runs.

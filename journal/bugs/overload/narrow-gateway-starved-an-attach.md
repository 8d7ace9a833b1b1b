# An attach never let its only, narrow gateway finish

An independent tester (a model) found it on real processes, in two forms. The only gateway that could serve a unit had a port of 2 MiB/s. Either the others were cut from the cluster,
or it was beyond a partition with both copies. Requests of 4 MiB through `attach` gave `EIO` again and again, while a plain client of that gateway waited 2 s.

## Cause

The gateway's own queue made the servers look silent, so it gave the pieces back, each time that they came. Pieces that insisted were taken away at the next gateway's turn, at most a second later.
Either way they began again from their first byte.

## Fix

- A gateway whose search shows that it gave a piece back for nothing is patient for 30 s: it gives up only on a copy that has been silent for a second, with no queue to explain that (`gateway/giveback.go`).
- The gateway at which pieces wait between turns has a turn of its own in each lap, which lasts until it gives one back.
- A piece that has been given back is not taken out of a long queue.

`TestAnAttachStaysWithANarrowGatewayThatAloneCanServe` has both forms. Without the fix only the first fails there, at 1 MiB/s: the simulation showed the second as waits of up to 25 s.
Both scripts pass, and no request in them took over 5 s.

## Cost

If a gateway is really cut off within 30 s of such a false alarm, an attach leaves it after a second, and not after some tens of milliseconds. A lap can take 2 s longer. Neither was measured.

## What failed

The last rule, with a gateway that kept pieces behind any long queue while it heard no leader, passed in the simulation and failed both scripts. On real sockets the workstation saw no queue at all.

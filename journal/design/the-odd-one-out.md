# Dropping only the odd one out

[Three copies](three-copies.md) drop a late copy on little evidence. [Timed](three-copies-timed.md), that rule was both too eager and too slow.
[Quick drops](quick-drops.md) have since replaced the brake, the memory of lags and the hold-off.

| problem | how it showed | cause, from the nodes' logs |
| --- | --- | --- |
| Third copies churned in an even overload | 24 to 36 drops in 10 s of `even-links` | Each primary sees only its own partners, and each of them is late in its turn. A wait that ended in a drop taught no patience. |
| A narrow port cost a unit two copies | An approval to write alone, in `narrow-port` | To the narrow server its partners look late. It had two sound ones dropped, and was then dropped itself. |
| A narrow port stalled writes for up to 0.5 s, and 1.3 s in the simulation | | A narrow primary makes both secondaries equally late. And the gateway's scheduler soon keeps the queue to itself, so that no copy lags at all. |
| A hung disk stalled them for up to 0.4 s | Ten drops, over 0.2 s | Each unit found the disk for itself, and a client's queue came to one after another. |
| Two killed servers stopped a unit until they returned | 5.7 s once, and 7.3 s once more | See below. |

## What was built

- **The asker must be prompt** (`manager/quick.go`). The leader's round trip to it gets 40 ms, not 500, and a server that has just been called late may name no other.
- **The leader has a brake.** It counts the machines that were called late in the last 10 s, outside the worst rack. Beyond the usual brake it refuses, unless three servers in a row name one rack.
  The asker gives its other causes at the same time, so it then does as well as two copies do.
- **Copies race** (`gateway/late.go`, `server/race.go`). A gateway tells all three of a write that has taken 20 ms and four times its median, with its wait in line.
  Each has the other two echo 256 KiB once their disks have moved. One that takes 20 ms, and four times as long as the other, is dropped from all of the pair's units that were lately written.
  In an overload both are slow, and races get a twentieth of the time.
- **A queue does not excuse itself.** A server's own longest lag raises the patience for it only after 0.5 s. Lags are forgotten in about a second, and not in 5 to 10.
- **One hiccup keeps no copy out.** The hold-off begins with the second drop in 30 s.

## What each gains

In the simulation, at 128 MiB/s through a port of 10 MiB/s, and with four writes in flight to a hung disk. Each step includes those above it.

| | narrow port, ms | hung disk, ms | drops among full ports |
| --- | --- | --- | --- |
| Before | 1,292 | 140 | 19, 20 |
| The leader's rules, and races of ports alone | 49 | 140 | 5 |
| One unit's lag tells the pair's other units | | 145 | 0 to 2 |
| **In its place,** the race waits for the disk | 47 to 50 | 46 to 81 | 0 to 1 |
| Three servers in a row pass the brake | | | 0 to 6 |

The second row's two parts were not run apart, but only the leader's can lower the drops, and without a race no copy of the narrow server was ever called late.

## Wrong guesses

- **Spreading one unit's finding gained nothing.** Four partners and the server itself each still needed their own 40 to 60 ms, one after another. A race tells two servers at once, in both of their roles. It was deleted.
- **The first brake was a cliff.** On a busy machine three hiccups came just before a hung disk. Five servers then named it for 0.4 s, and were refused each time. Hence the three in a row.
- **Most of what was left was patience, not detection.** In 24 traces on a quiet machine the first drop mostly came 22 to 60 ms after the fault. But a server that had seen a lag of 80 ms
  in the fill, seconds earlier, waited 1.5 to 3 times that, and the longest stall is that of the most patient server. Hence the shorter memory.
- **A race sent its body to a silent server.** Cancelling that closed the connection, and the simulated network then delivered what it held, long after. A restore's test caught it. A bare round trip now comes first.
- **Stalls of up to 3.2 s in `heavy-fill` looked like TCP's time-outs,** and then like the races' doing. The kernel counted no time-out, and a build with no races had them too.
  One gateway's scheduler was cutting its writes to single blocks while the others flooded.

## The 5.7 s

It came again with the old rules, as 7.3 s, and again no log was kept. So the cause is inferred. Other trials' logs show that the fill, and the start of the load, nearly always cost a few sound copies,
and each of those stayed out for a second or more, doubling. The benchmark did not wait for them. A unit that then lost both its other copies had no current one.
`TestTwoFaultsJustAfterOneHiccupGiveNoError` stages that: 1.1 s, the servers' whole absence, and now 37 ms. The benchmark now waits for the fill's drops, and prints how many units began a fault short of a copy.

**The window is narrower, not gone.** It is a resync, about 0.1 s, after one hiccup, and 2 to 30 s after several.

## What cannot be met

- **Two paused servers** leave one copy, which needs the same evidence as with two copies. In a trace the quick drops were done at 67 ms, the convictions came at 305 and 313, and the longest write took 325.
  To meet 300 ms is to approve single copies after shorter pauses, which [was weighed](deaths.md#a-process-gets-its-280-ms-back) and turned down. `suspect-after` is that choice.
- **Writes to two copies cannot keep 90% in the worst second** of a paused rack, for the same reason: two thirds of the units wait a third of a second, which leaves the 78% that was measured.

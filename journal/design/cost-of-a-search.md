# What a search costs on a real network

**The problem.** On loopback a cut stalled requests for about 20 ms. On separate machines, with round trips of 2 to 5 ms, it took 82 to 213, a storm took 808, and a server's hiccup of 45 ms could become 700.

We logged each ping, probe and echo of every call that took over 15 ms. The kernel had no netem, so a scratch copy of the lab held all packets in a netfilter queue. Its round trip was about 4.5 ms, with jitter.
The other evidence is the nodes' logs from [separate machines](separate-machines.md).

## Distance was counted several times

| where the time went | the rule now |
| --- | --- |
| Jitter counted as crowding, three times over. Each of the two waits was 12 to 20 ms. | Up to twice the least round trip is distance. |
| The second wave waited 22 to 28 ms for the first one's echoes. | The first three waves are about one round trip apart. |
| Lost large packets looked like a late process, which costs a second probe and a further wait, 30 ms in all. | Bytes that arrive behind a gap prove that the peer has answered. |
| An echo had to be twice as quick as the silence, although it crosses two links. | The extra links are taken off first. |

| 24 × 8, 4.5 ms, two trials each, with 15 to 26 ms for no fault | before | after |
| --- | --- | --- |
| many from many | 56, 64 | 48, 52 |
| large packets | 88, 88 | 48, 67 |
| 10% loss | 85, 88 | 53, 60 |

That misses 42 ms. A read needs a round trip from its client, about three to be pinged and found overdue, two for the echo and two for itself. We did not send calls along with the probe, which would save two, because two routes would then be live.
In health that lab took 1.48 to 1.60 cores against b0dc396's 1.41 to 1.74, in four interleaved trials at 3,200 requests a second, and made no detour.

## One hiccup made the next cut slow

On separate machines a search took 3 to 8 ms, but often began 20 to 30 ms after the ping. A pause of a few milliseconds makes several pongs late together, and that tripled the node's patience for 200 ms.
Fixed timers had [collapsed a crowded fleet](standing-links.md#the-experiments), so we rationed them instead. A node may start eight searches as if nothing were crowded, and gets one back for each that finds a quick path. Pings had such a ration already, and now use it the same way.

## Padding was the load

Every probe and echo had 9 KiB of padding, to find a path that drops large packets. When one server hiccuped, about 100 peers each sent it 25 to 40 of those, which is 27 MB each way. In a storm the busiest relays got about 300 Mbit/s of them.

- **Padding takes a sign of partial delivery**: a gap in the bytes received, a selective acknowledgement, or a detour that has failed. A wrong guess costs one failed detour. Cuts of large packets took 8 to 22 ms at 12 nodes, as before.
- **A relay times one probe to each target**, and passes only three while that echo is overdue.
- **An echo says if its sender is only behind** on the direct connection. The searcher then neither changes route nor canvasses. A simulation shows this; we could not reproduce the needless detours that suggested it.

In simulation, a pause of 200 ms with 30 searchers drew about 2,800 padded probes. With the relays' limit it drew 900, and with no padding 26 to 54 KB in all.
At 200 × 60 on separate machines, with other changes too, the long hiccups were gone. A gateway's cut went from 169 to 86 ms, many from many from 213 to 130, and the storm from 808 to 459, in one run each.

**Our mistake was to forget what else the padding did.** On a narrow port it made an echo as slow as the calls. Bare probes slipped between the packets, and won detours round a queue in one run of five.
They are now padded while large calls wait, and a congested link is searched round only after twice its queue, or 300 ms.

## What is left

With no shortage of CPU the design meets its goal at full size. In simulation, with 400 servers and a call on every link each 25 ms, the longest stall was 15 to 17 ms for a gateway cut from all of them, and for a quarter or half of the links cut.
With a round trip of 2 ms it was 22 to 26 ms. With 8 ms it was 85 to 88, of which up to 15 were the budget of probes.

- **A storm on separate machines** still saturates its relays. The busiest had about 190 of 5,500 detours each, where an even share is 72, because a relay that has just worked is tried first. Echoes then took up to 90 ms.
- **Loss on every route** cannot be gone round: at 30%, 1 MiB takes a second even on a direct link with a short time-out. Such a server is now [found slow](full-ports.md), after about a second.
- **A server cut until it is emptied, and flaps every 20 s**, had stalled for 125 ms on a shared disk. In a tmpfs they took 17 to 20 ms and 21 to 27, in three trials each. So the time was not the cut's.
  Flaps every 2 minutes took 24 ms, in one trial.

### 80 × 24 on four cores

These are the longest stalls in ms, over the cut and its heal, from three interleaved labs with 1,800 small requests a second. The nodes take over half of the cores with no fault. The newer build also has the work on [heals](fleet-returns.md), which is most of the gain.

| | eb3fe03 | 6e34786 |
| --- | --- | --- |
| no fault | 12, 13, 15 | 33, 15, 18 |
| many from many | 381, 341, 559 | 31, 51, 24 |
| a gateway cut off | 121, 230, 94 | 45, 31, 28 |
| 10% loss | 189, 43, 209 | 59, 21, 24 |
| a storm | 85, 71, 98 | **172, 61, 405** |

**The storm is a miss, and may be worse than it was.** An earlier pair, at 0c42be3, gave 51 and 41. In the two bad trials the median search took 1 ms for the first 300 ms. The worst requests came when the links were reported as cut,
and when the hold was committed. Echoes then took 20 to 95 ms, so we take it that the cores were full, but we have no profile. The control was worse too, and we do not know why.

## A quick flap passed for calm

A link that flapped every 200 ms showed as up 0.6% of the time. Most of its outages ended before they could be blamed on it, and so did not restart its calm. Any outage of an impaired link now does, if bytes are unacknowledged, and one begins after 75 ms there.
It was then never up in 87,000 flaps.

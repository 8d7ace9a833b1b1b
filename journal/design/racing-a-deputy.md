# Hung disks and narrow ports, with two copies

**The problem.** A server whose disk hangs, or whose port narrows, still answers pings. With three copies each of the others [races it](the-odd-one-out.md) against the third. With two there was nobody to race, so writes waited until the server found itself slow: 420 ms, and once 3.2 s.
Meanwhile ports that narrowed *evenly* dropped healthy copies for missed pings, and the test's check did not count quick drops.

## The rules

| rule | where |
| --- | --- |
| Each of two copies races the other against the server that would be its deputy. The loser is dropped, with that deputy. | `server/race.go`, `replica/spare.go` |
| The loser must also take four times as long as the asker's own disk has just taken. | `server/write_times.go` |
| A gateway asks for races only where one server has a copy of most of its late units, and only until all its writes have been late for 200 ms. | `gateway/late.go` |
| A copy races a deputy only after the exchange below has passed. | `server/race.go` |
| Nobody is dropped for a missed ping if the links to it and to the deputy have both lately had a queue. | `server/even_ports.go` |
| Before a drop for a missed ping, the asker and the deputy exchange 64 KiB. If that takes over 10 ms, the ports are narrow, and nobody is dropped quickly. | `server/even_ports.go` |
| For three seconds, a copy that returns beside a deputy is on trial. Writers are not slowed for it, and it is let go as soon as it lags. | `replica/throttle.go`, `storage/standing` |
| After that a slow copy is counted as before, and races allow for its slowness. | `Peer.Tolerate` |

## What each rule is for

Each was added for a story that failed without it. `BlamesNobody` now counts quick drops.

| without | simulated result |
| --- | --- |
| The asker's own disk | With syncs of 20 ms everywhere, 4 to 6 healthy copies were dropped. The deputy's disk was idle, and so always won. |
| The exchange with the deputy | With ports of 1 or 2 MiB/s everywhere, 2 to 4 were dropped. With both rules, none is in any of the ten stories. |
| The gateway's limits | Behind a narrow gateway the servers were sent 546% of the bytes needed, against a limit of 200%. The limit in time alone left 206%, the other alone 260%, and both 190 to 195%. |
| The exchange before a race | With 2 MiB/s everywhere, the two copies' bodies filled the deputy's queue for 250 ms, and it was marked down: in 23 runs of 150, and now in none of 150. |
| The rule about queues | As an overload of all ports ended, the server whose queue drained last was dropped: in 7 runs of 250, and now in none of 240. Believing a failed exchange for 4 s did not help (4 of 160). The rule at first went by the last pings' delays, and a longer overload still failed in 4 runs of 20. A lower limit gave 14 of 78, and any delay at all 6 of 90, since one brisk ping clears those. The link's own memory of a queue gave none of 90. |
| Letting a copy on trial go | A port of 10 MiB/s was prompt by chance, was given its catch-up point, and held writes for 167 to 250 ms, in two runs of three. |
| The end of the trial | Two servers with syncs of 150 ms were never counted again, and a resync over a narrow link did not end. |

In the simulator a hung disk now costs 51 to 54 ms, and a port of 1 or 10 MiB/s costs 24 to 39. [The labs' figures](where-a-pauses-time-goes.md#measured) are with those of pauses.

## Wrong guesses

- **The race's patience followed the asker's longest recent pause.** After one pause of its own of 300 ms, a server gave a hung partner 460 ms, for ten seconds. A race counts its wait in sleeps and has a rival, so it now follows only the median.
- **A larger ping from the leader** would test the same ports. It was not built, since a lost rack would have the leader send tens of MB a second.

## Limits

Ports that are all between 12 and about 100 MiB/s pass the exchange, and a write of 1 MiB can still hold a ping up for long enough to cost a quick drop. For its first 10 ms nothing tells that from a pause.

## A race that beat the ping by a tick

With `suspect-after=1s`, a paused server's race and its ping both ran out about 890 ms after the pause. In 8 runs of 120 the race was first.
Its drop served the one write, so the link had no more work and never became suspect. The verdict then came 1.6 s later, and `TestIdlePartnersDoNotSearchForALostServer` failed.
Under such a setting a race now gives no loser that has been silent for half of the patience. The default setting is not affected.

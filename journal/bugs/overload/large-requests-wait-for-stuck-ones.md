# Requests with no route hold up other volumes' large ones

Fixed for one volume, and for requests that come during an outage. Those that lose their route while they hold the last pool were [mended later](the-last-pool-stood-still.md).

**Found by** the developers (models) of 54d7575, whose manual gave it as a limit. It was known from the simulation.

**How it showed.** Sixteen connections with one read of 32 MiB each, and no route, filled both pools that a request of over 4 MiB can use. A read of 8 MiB from a healthy volume then waited for their deadline, 15 s.

**Cause.** A request holds its memory while it waits for a route. Clients that only stop reading are hung up on after 5 s, but these have done no wrong.

**Fix.** At most half of the last pool waits for any one volume. And a request of over 4 MiB enters that pool only once one byte of each of its units has answered. If none does by the deadline, it gets `EIO`, and has held nothing.
On real processes, behind 18 connections to three volumes with no route, a healthy read of 8 MiB had waited 14 s, and now does not wait. Their last `EIO` came after 15 s, in place of 30.

**Tests.** `TestRequestsWithNoRouteDoNotDelayAnotherVolume`. `TestSeveralVolumesWithNoRouteDoNotDelayAnother`, `TestLargeRequestsWithNoRouteLeaveTheLastPoolFree`.
`TestVolumesThatLoseTheirRouteMidRequestDoNotDelayAnother` shows what is left, and was then expected to fail. A later fix made it pass.

**Cost.** While the shared pool is full, one volume's large requests are read at half the former depth, and each takes one more round trip. If it loses its route under them, the last of them get their `EIO` up to twice as late.

**What failed.** Counting a request in its volume's half until its reply was sent doubled the wait behind clients that had stopped reading.

**Not built.** A smaller share only moves the line, and makes those errors later still. A whole cure must take memory back from a request that waits.
A read could be withdrawn and made again, but a write's data has nowhere to go. And a large read cannot be answered in parts, since a simple reply has no way to report an error after its header.

A cure that we designed and did not build has two parts. Large writes would go in parts from their connection's own 4 MiB, so that the last pool holds only reads. A read there that loses its route would be withdrawn, and made again once its units answer.
The first lets part of a write land before all its data has arrived. The second needs a way to cancel one request, and to tell a lost route from a slow one.

## Two small cures that were built and not kept

Both were run in virtual time, with reads of 32 MiB that lose their route, spread over 1 to 16 volumes.

| change | a healthy read of 8 MiB | why it was not kept |
| --- | --- | --- |
| A volume's share of the last pool is one largest request. | Does not wait behind 4 volumes, but waits 15 s behind 8. | With 16 clients of one volume, the last `EIO` comes after 120 s in place of 30. |
| A volume that holds none of the last pool may borrow from the reserve, while half of that stays free. | Does not wait behind 16 clients of any number of volumes, but waits 15 s behind 24 clients of 16. | Large requests could take half of what keeps small ones running. It also fails `TestStoppedClientsAreEvictedWhenOthersWait`, whose read no longer queues. |

Each only moves the line.

# Large requests that lost their route held up other volumes'

It was found by the developers (models), who listed it as a known issue. Sixteen requests of 32 MiB, for two volumes, lost their route while they had their memory. Every other request of over 4 MiB then waited until their deadline.

## Cause

They held the shared pool and the last one. A request shows its route only before it enters.

## Fix

If nobody has entered the last pool for a second, and some of it waits for a device, a large request shows its route again and bypasses it. It uses the reserve, while half of that stays free.
The outage began before that proof, so it cannot fill the bypass too.

Withdrawing reads that have no route was rejected by argument: a write cannot give its memory back.

The first version also bypassed a pool that stopped clients held, and `TestStoppedClientsAreEvictedWhenOthersWait` failed. Such clients pass any proof of a route, so they would have filled the bypass. They are hung up on, as before.

## Tests

`TestVolumesThatLoseTheirRouteMidRequestDoNotDelayAnother` waited 15 s without the fix. The first request now waits 1 s, and later ones not at all. On real processes, with 16 such writes, it went from 15.2 s to 1.1 s.

## Cost

While the bypass is full, 64 stuck clients can empty the reserve, where it took 128. With over half of the reserve in use there is no bypass.

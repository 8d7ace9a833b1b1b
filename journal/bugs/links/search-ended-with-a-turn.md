# A gateway's search ended with its turn

We suspected it from the code, and an independent tester (a model) showed it on real processes. One gateway of 40 was on a unit's side of a partition, with a route of four relays.
In two runs of six, `attach` was served nothing in 45 s. A plain client of that gateway waited 4 s at most.

## Cause

A gateway gives a piece back at the first doubt, and searched for only 2 s more. When the piece came back after a lap, the search began from nothing.

## Fix

A gateway that gives a piece back goes on searching for longer than a lap, as hard as if the piece still waited, and keeps the route that it finds (`gateway/giveback.go`, `Peer.Seek`).

`TestAnAttachFindsARouteThatTakesLongerThanATurn` has a chain of 13 relays. Without the fix no write was served in 60 s. With it, one was after 23 s. The tester's script passed in its one run.

## Cost, and what remains

While a unit is out of reach, every gateway that an attach has tried searches for it, as if each had a plain client. That was not measured.
The route is used only at the gateway's next turn. So if that gateway comes last and its search takes over a lap, service can take three laps, and so just over 30 s. We did not reproduce that.
With that chain at the last of 120 gateways, and 3 to 12 ms of delay at each relay, four simulated runs were all served after 21 s: two laps.

## A route that itself takes a second

With 22 ms of delay at each relay, `attach` was served nothing in 45 s, though a plain client of such a gateway was after 13 s. The gateway's patience ended once a copy had been silent for a second.
It now allows 3 s. `TestAnAttachFindsARouteThatTakesLongerThanALap` is then served after 24.7 s, and with 16 gateways it took 27.6. The test fails at 30 s. It once excused a later lap, which never showed in it.

## What failed

A lap of 8 s would fit three into 30, and brought those 27.6 s to 22.7. But an outage then costs a quarter more handshakes, and `TestAnOutageLinksAnAttachToFewGateways` failed.

Our first tests passed without the fix. Chains of up to 12 relays with no delay were found in time, also with 200 servers and 120 gateways.

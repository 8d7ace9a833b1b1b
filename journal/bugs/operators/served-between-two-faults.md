# A unit counted as served between two faults

**Found by** `TestLossySeeds`, seed 1, under schedule 1 at c10157b7: "no unit of shared was counted as unavailable, while w6 waited for an EIO". It replays there, and later commits draw other runs.

**What the trace shows.** The client's gateway had been cut off, and `status` counted the volume as unavailable. At 54.3 s the cut healed, and at 54.6 and 54.9 s the gateway found detours to both servers. `status` was asked at 54.9 s, and counted none.
At 55.4 s one of those servers and the leader lost power, and the other's disk then filled. Of the client's backlog, which was up to 21 s old, one request got `EIO` within the next seven seconds, and some 150 requests succeeded.

The check takes an `EIO` as proof that the unit was not served at any time in the seven seconds before. Here there was a route for half a second, and one old request did not get through it before the next fault.

**What is open.** We believe that `status` was right. But we did not find out why that one request was not sent in the half second, so neither the check nor the product was changed, and the known issues list it.

**On the way.** Asking for the nodes' logs made the failure go away. The buffer's mutex is in our own module, so the overlay took it for a place to end a turn. The buffer now has no mutex of its own.

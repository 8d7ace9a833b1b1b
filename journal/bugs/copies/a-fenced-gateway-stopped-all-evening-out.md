# A fenced gateway stopped all evening out

**Found by** an independent tester (a model), from the code and then in a lab.

**How it showed.** While one gateway was fenced, no unit moved to an emptier server. Writes got `ENOSPC` with the cluster 44% full. A server whose evacuation was paused filled up in the same way.

**Cause.** Any verdict that named a server counted as trouble there, and a gateway's verdict names every server that it misses. Paused moves counted as room that was being made, for the six hours that they are kept.

**Fix.** A gateway's verdict counts against no server. A cut link only keeps units and leads from coming to its server, which can still give them away. A paused move that nothing calls for counts for nothing, and evening out may replace it.
Ignoring cut links altogether was rejected: a server behind a flapping one would be filled and emptied in turn.

**Tests.** `TestAFencedGatewayStopsNoEveningOut`, and `TestAFullServerIsRelievedBesideLastingFaults` for the link and the paused moves.

**Cost.** A paused move that is replaced may lose what it had copied.

# `status` took small packets for a route

**Found by** an independent tester (a model), by dropping packets of over 1,400 bytes to and from both servers of an idle unit.

**How it showed.** `status` said 0 unavailable without end, and a read through any gateway got `EIO`.

**Cause.** A server whose reports arrive was taken to have a route to every gateway. Reports are small.

**Fix.** A node with cut links tries bare connections on them. One that is accepted is the sign of such a fault, and the node reports that.
Then only a chain of working direct links, whose probes are padded, proves a route between it and another. A unit without one is unknown.

**What failed.** First each such node sent a padded call to the leader. That call blocked the connections that the reports shared, so the servers were marked down: the measurement changed the fault.

**Test.** `TestAnIdleUnitThatOnlySmallPacketsReachIsNotCountedAsServed`.

**Cost.** One or two connections every 2 s from a node with a cut link; not measured. A unit that is served only through managers, round such a fault, is unknown too.
It misses a server whose links to the gateways drop everything, whose other links drop only large packets, and which has no partner behind those.
`TestStatusMissesSmallPacketsBehindAWholeCut` shows that.

# `status` took small packets for a route

**Found by** an independent tester (a model), by dropping packets of over 1,400 bytes to and from both servers of an idle unit.

**How it showed.** `status` said 0 unavailable without end, and a read through any gateway got `EIO`.

**Cause.** A server whose reports arrive was taken to have a route to every gateway. Reports are small.

**Fix.** A node whose direct links to the other side are all cut, while one still accepts connections, sends a padded call to the leader. If that fails it says so, and its units are unknown.

**What failed.** First every node with a cut link made that call. One that does not pass blocks the connections that reports share, so a leader behind a wrong MTU could have lost healthy nodes.
Then no call was made, and only a chain of direct links between servers and gateways counted. The outside test's dense cut showed that this said unknown for good, while clients were served through other nodes.

**Tests.** `TestAnIdleUnitThatOnlySmallPacketsReachIsNotCountedAsServed`, and `TestAUnitThatLargePacketsReachThroughManagersCountsAsServed`.

**Cost.** A connection, and perhaps 18 KiB, every 2 s from such a node; not measured. A node that no large packet reaches may be marked down, once its call has blocked its reports.

**What remains.** An idle unit still counts as served, until a request meets the fault, if a gateway or the leader is behind the wrong MTU with its servers, or if their links to the gateways drop everything.
An independent tester (a model) showed the first on real processes, as `TestStatusMissesSmallPacketsThatAGatewayShares` does.
`TestStatusMissesSmallPacketsBehindAWholeCut` shows the last; the others follow from the rule, and were not run.

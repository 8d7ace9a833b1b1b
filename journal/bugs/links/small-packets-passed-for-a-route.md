# `status` took small packets for a route

**Found by** an independent tester (a model), by dropping packets of over 1,400 bytes to and from both servers of an idle unit.

**How it showed.** `status` said 0 unavailable without end, and a read through any gateway got `EIO`.

**Cause.** A server whose reports arrive was taken to have a route to every gateway. Reports are small.

**Fix.** A node whose direct links to the other side are all cut, while one still accepts connections, sends a padded call to the leader. If that fails it says so, and its units are unknown.

**What failed.** First every node with a cut link made that call. One that does not pass blocks the connections that reports share, so a leader behind a wrong MTU could have lost healthy nodes.
Then no call was made, and only a chain of direct links between servers and gateways counted. The outside test's dense cut showed that this said unknown for good, while clients were served through other nodes.

**Tests.** `TestAnIdleUnitThatOnlySmallPacketsReachIsNotCountedAsServed`, and `TestAUnitThatLargePacketsReachThroughManagersCountsAsServed`.

**Cost.** A connection, and perhaps 18 KiB, every 2 s from such a node; not measured. A node that no large packet reaches may be marked down, once its call has blocked its reports.

## Two more shapes

**Found by** an independent tester (a model), on real processes. An idle unit still counted as served if a gateway was behind the wrong MTU with its servers. So it did if their links to the gateways dropped everything.

**Cause.** The padded call needed every link to be cut, and one to accept connections.

**Fix.** A node makes it when at least half of its links to the other side are cut, in any way. A node that is cut from fewer still makes none, so a leader behind a wrong MTU loses no such node.

**What failed.** The call was first made at the first look. Its handshake delayed a new cut's detour by 8 ms, which failed `TestReportsAndWitnessesTellACutFromADeath`. The cut must now last for two looks.

**Tests.** `TestStatusNoticesSmallPacketsThatAGatewayShares` and `TestStatusNoticesSmallPacketsBehindAWholeCut`, on real processes.

**Cost.** More nodes make the call in a wide cut; not measured. If the leader changes meanwhile, their units can be unknown for some seconds.

**The call now goes to the other side.** It used to test the way to the leader. So an idle unit counted as served if the leader was behind the wrong MTU with its servers, and no gateway missed half of the servers.
A node now calls one of those that it is cut from, and stays with it while the calls fail (`TestStatusNoticesSmallPacketsThatTheManagersShare`).
The fear was that it would block the links to the relays that it tries. In one run each on a lab of 6 servers, for 30 s under that fault, every node went on reporting, and `status` noticed after about 12 s.
Once the cut was 2 s old, the longest write to another unit took 46 ms with either call, and 41 ms with either behind a plain cut of one server. The cores were busy, and a large fleet was not tried.

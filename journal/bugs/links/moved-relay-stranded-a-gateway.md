# A relay's new address stranded a gateway

**Found by** an independent tester (a model), on real processes.

**How it showed.** A gateway's only link led to one server. That server returned at a new address and dialled the gateway, which still gave `EIO` until it was restarted.

**Cause.** The gateway went on dialling the old address, so it had the link as cut, and left it out of its surveys. Only a path along that link could have brought it the new address.

**Fix.** For a link that it fails to dial, a node that is surveyed pings the connection that the other end dialled. It lists the link once that has answered (`Peer.answersInbound`).

**Test.** `TestAGatewayFindsItsOnlyRelayAtANewAddress`, which always failed before. In the tester's script the gateway served again after 2.2 s.

**Cost.** One padded ping on each such link for each query, from the node's budget for probes.

**Not chosen.** A handshake could carry the dialler's address. That changes the wire, and does nothing for a firewall that admits connections from one end only.

# A gateway was called drained during a handshake

**Found by** an independent tester (a model), on real processes.

**How it showed.** A handshake waited for word of its client's earlier connection. `node drain` ended meanwhile, and the client then wrote through the drained gateway.

**Cause.** The gateway looked for a drain only as the handshake began, and counted the client only as it ended.

**Fix.** It looks again once the client is counted. The same goes for a gateway that is removed meanwhile.

**Test.** `sim` `TestADrainStopsAHandshakeThatIsUnderWay`, which fails without the fix.

**Cost.** Such a client must connect to another gateway.

# A second connection passed for a lost client's return

**Found by** the simulation's seed 50422. The test was [changed to avoid it](../../design/counting-unavailable.md), and an independent tester (a model) later showed it on real processes.

**How it showed.** One host read a volume through two gateways, and the first was cut off. Its client got `EIO`, while `status` said 0 unavailable.

**Cause.** A lost client counted as served once its identity turned up at another gateway.

**Fix.** Nothing tells a plain connection's return from a second client, so its volume stays unknown until its gateway returns or is removed. An `attach` is known by its process, and the log follows writers.

**Tests.** `TestUnavailableCountsAClientOfALostGateway` expected 0 after such a connection, and now expects unknown. The chaos runs' rivals share a host with a reader again.
`TestAnAttachThatLeavesALostGatewayIsKnownToBeServed` has the other side.

**Cost.** `CausewayServiceUnknown` fires while a gateway that had plain readers is down, even if they have all reconnected.

# Requests for servers with narrow ports got EIO

**Found by** an independent tester (a model) as a lead, and shown by a developer (a model) while testing [the same fault at a gateway's port](narrow-gateway-port.md).

**How it showed.** Six workstations each wrote 32 MiB, with every server's port at 2 MiB/s. Of the 192 writes, 20 got `EIO` at 15 s from plain clients, and 88 through `attach`.

**Cause.** The queue at a server's port made it look silent, and stalled its writes to its partner, so that it refused some. A gateway gave `attach` its pieces back after 2 s, and they joined the same queue through the next gateway.

**Fix.** A piece outlives its deadline, and is not given back, while TCP has measured a round trip of 250 ms or more to its peer in the last 10 s, unless the link is cut.

**Test.** `TestRequestsThroughAttachWaitForNarrowServerPorts`. On real processes both loads now end in 73 s with no error, in one run each.

**Cost.** A request with no route gets its `EIO` up to 105 s late if its peer is behind such a queue, or is that far away.

**What failed.** Going by late pongs, as for a node's own port, still lost 44 of the writes through `attach`. Most likely a ping waits behind its own connection's data, so that pongs are too rare.

**What is left.** Copies behind such ports are still dropped now and then.

# Requests through attach got EIO when every gateway's port was narrow

**Found by** an independent tester (a model), on real processes. The fix for [one narrow port](narrow-gateway-port.md) had covered only plain clients.

**How it showed.** Three gateways' ports dropped to 2 MiB/s while nine workstations each moved 8 MiB. Nothing was served, and requests got `EIO`. The gateways took 1,800 pieces for 72.

**Cause.** A gateway with a full port gave each late piece back, so that `attach` could try a better one. There was none, and each try left its data in another full port.

**Fix.** A forwarded piece says whether it has been given back before. If so, a gateway whose port is full lets it queue.

**Test.** `TestRequestsThroughAttachWaitWhenEveryGatewaysPortIsNarrow`. On real processes, one run each at 2 and 3 MiB/s had no error in 125 s, with waits of up to 93 s.

**Cost.** One byte in a forwarded piece's header. If two ports are full, a piece can wait at the second though a third is free.

**What is left.** Each piece may still be sent twice or more, so such ports serve well under their rate. The limit of the deadline plus 105 s still holds.

# Requests through attach got EIO when every gateway's port was narrow

**Found by** an independent tester (a model), on real processes. The fix for [one narrow port](narrow-gateway-port.md) had covered only plain clients.

**How it showed.** Three gateways' ports dropped to 2 MiB/s while nine workstations each moved 8 MiB. Nothing was served, and requests got `EIO`. The gateways took 1,800 pieces for 72.

**Cause.** A gateway with a full port gave each late piece back, so that `attach` could try a better one. There was none, and each try left its data in another full port.

**Fix.** A forwarded piece says whether it has been given back before. If so, a gateway whose port is full lets it queue.

**Test.** `TestRequestsThroughAttachWaitWhenEveryGatewaysPortIsNarrow`. On real processes, one run each at 2 and 3 MiB/s had no error in 125 s, with waits of up to 93 s.

**Cost.** One byte in a forwarded piece's header. If two ports are full, a piece can wait at the second though a third is free.

**What is left.** At 1 MiB/s one run served nothing, and every request got `EIO` at the limit of 120 s. `eio-behind-very-narrow-gateway-ports` shows that, and is expected to fail.
In a trace, one read was sent to its server 7 times in the first 2 s, before any gateway had measured its queue. Each copy's answer then had to cross a narrow port.
The next thing to try is a [stand-in](pieces-with-no-route-fill-a-gateway.md) before every further copy of a large piece, and not only when its primary is late.

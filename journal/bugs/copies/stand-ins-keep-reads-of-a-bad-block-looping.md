# Reads of a bad block waited two minutes at a full gateway

**Found by** an independent tester (a model), on real processes. It came with `9710816`, and was never released.

**How it showed.** 24 `attach` processes filled a gateway's pool with reads that had a bad block in mid-range, whose other copy was away. `EIO` came after 120 s, and not 15 s.

**Cause.** The read was refused, but its stand-in's first byte was served. So the sender heard `Stale` and sent it again, and never heard a refusal. The refusal also marked the whole unit as having no route.

**Fix.** A refusal that awaits a copy no longer marks the unit. The read still gives its memory up, but its stand-in waits out the gateway's turn, unless the placement changes. The sender then hears the refusal.

**Tests.** `TestReadsOfABadBlockFailOnTimeAtAFullGateway`, in which even a sound block gives `EIO` without the fix, and `TestReadsOfABadBlockAtAFullGatewayAreServedWhenTheCopyReturns` for the way back. The tester's script passes.

**Cost.** At a full gateway, such a read can be served up to 2 s after the copy could have supplied the block.

**Not chosen.** To count a repeated `Stale` as a refusal would end the wait, but until then each read would go round as fast as the server could refuse it.

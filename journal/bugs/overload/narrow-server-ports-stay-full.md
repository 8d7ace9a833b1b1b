# Resent writes kept servers' narrow ports full

**Found by** a developer (a model), in the simulation. It was not tried on real processes.

**How it showed.** With every server's port at 1 MiB/s, 32 MiB of requests through `attach` should take about half a minute. In 4 runs of 18 some reached the limit of 120 s and got `EIO`.
The test had been [cut to 24 MiB](narrow-server-ports.md) when this was first seen, and is back at 32.

**Cause.** A trace showed two. The queue kept a primary from its secondary, so it refused its writes. The gateway sent their data again 100 ms later, so the queue never drained.
And until something has come through a new queue it looks like a cut. In that time `attach` took its pieces round the gateways, and each turn left another copy in the queue.

**Fix.** After a refusal by a server behind a long queue, a read of one byte is sent in the write's place until one is answered.
And a large piece that has been given back, and finds its primary late, gets a [stand-in](pieces-with-no-route-fill-a-gateway.md) at once.

| with | runs of 18 that failed | longest wait |
| --- | --- | --- |
| Neither | 4 | 120 s |
| Only the stand-in | 4 | 120 s |
| Only the read after a refusal | 0 | 95 s |
| Both | 0 | 81 s |

**Tests.** `TestARefusedWriteDoesNotKeepItsServersPortFull`, `TestRequestsThroughAttachWaitForNarrowServerPorts`. No test fails without the stand-in alone.

**Cost.** One more round trip for such a write, and one more crossing of the workstation's link for such a piece.

**What is left.** The ports still carry much in vain: the runs took 35 to 81 s.

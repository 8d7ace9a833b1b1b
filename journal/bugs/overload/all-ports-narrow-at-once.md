# A healthy server is marked down when all ports narrow at once

Still open. **Found by** a developer (a model), in [the work on queues](../../design/allowing-for-queues.md#servers-and-gateways-that-narrow-together), which left it at 2 runs of 400.

**Is it mended?** Nothing shows that. `TestServersAndGatewaysThatNarrowTogetherLoseNoCopy` had no false decision in 120 runs, but it had none in 120 at c42e6f0d either. Narrower ports bring one out:

| ports | runs with a false decision |
| --- | --- |
| 1 MiB/s, as in the test | 0 of 120 |
| 512 KiB/s | 0 of 8 |
| 256 KiB/s | 8 of 8 |
| 256 KiB/s, with the attempt | 8 of 8 |

**The attempt.** Before any queue has been timed, `queueExcuse` needs two signs: the leader's recall does not reach most nodes, and a silent node still sends packets.
In a scratch build the first was enough. It did not help, and it would delay verdicts in a real partition, so it was dropped.

Those runs were not traced. Their cause may be that of any port so narrow, whose first packet takes longer than a verdict, and not that of the rare failure at 1 MiB/s.

**Cost.** None, since no change was kept.

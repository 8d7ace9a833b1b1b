# Loss anywhere put off every error

**Found by** `TestLossySeeds`, which failed now and then. An independent tester (a model) traced it, and showed it on real processes.

## How it showed

While one gateway lost half its packets, a client of another, whose own servers were dead, got `EIO` after 21 s and not 15. In the simulation it took 20 to 49 s.

## Cause

Lost acknowledgements lengthen the round trips that the kernel times. Any of 250 ms began [an allowance for queues](../../design/allowing-for-queues.md), which pongs spread to every node.

## Fix

A long round trip earns an allowance only if the connection seldom sends packets again (`health/resends.go`, `deliversLate`).
We logged TCP's counters at each long trip, under loss and behind narrow ports, and tried rules on those logs. The table has the longest trip that each rule lets through, in ms.

| a trip is put down to loss if | lab, 50% loss | simulation, 50% loss | lossy seeds | lab, narrow ports | simulation, narrow ports |
| --- | --- | --- | --- | --- | --- |
| Never | 2,221 | 8,420 | 6,420 | 3,806 | 4,565 |
| One packet in 8 was resent since the last brisk pong | 445 | 3,270 | 1,270 | 3,806 | 4,565 |
| The same since the last sample, or the link has lately lost often | 646 | none | 2,280 | 3,806 | 4,565 |
| The first of those, or the link has lately lost often and never seldom | 290 | 310 | 1,270 | 3,806 | 4,565 |

We took the last. Its worst case was a ping that got through on a connection that had lost others, so such a connection must also have sent four packets.
The tester's script then gave 15.0 s five times.

**Test:** `TestLossBetweenOthersPutsOffNoError`.

## Cost

One more reading of `TCP_INFO` at each brisk pong. Not timed. Behind narrow ports in a lab, about a quarter of the long trips no longer count, since TCP resends needlessly there. The longest still did.
That did not hold at 128 KiB/s, where [a sudden queue passed for loss](a-sudden-queue-passed-for-loss.md).
A queue that also drops one packet in eight, on every connection through it, earns no allowance.

## What failed

Asking four packets of every connection broke the transcript `queues`: a link that carries only pings must still earn its allowance. So one that has never resent needs no sample.

## Lucky runs

`TestLossBetweenOthersPutsOffNoError` later failed in 4 runs of 70, with errors up to 13 s late. A build that printed each allowance showed two ways.

| way | fix | failures after it |
| --- | --- | --- |
| Eight packets in a row got through, which marked the link as one that seldom loses, though it had lost 344 of 813. | Just after losing often, a link needs a clean sample of 24. | 3 of 177 |
| A connection that had never resent had its first late pong. Only the other direction had lost packets. | With under four packets, a trip counts only if the last ping was late too, or it took 3 s. | 9 of 1,150 |

The price of the second is that a link which carries only pings tells of a short queue one trip later. `TestALuckyRunOnALossyLinkEarnsNoAllowance` and `TestOneLatePingOnANewConnectionEarnsNoAllowance` play them.

In the five of those that we printed, only the pong had been lost, six to nine times running, and the sender had resent nothing. A real TCP would have, after 200 ms without an acknowledgement.
The simulated one does not, so its counters there are exactly those of a queue. So one late pong now needs eight clean packets, and fewer count only after a ping of 250 ms, or at 6 s.
The test then passed 346 runs of 346, which cannot show that the rest has gone: we expect under one in 1,000. Making the simulated TCP resend would end it.

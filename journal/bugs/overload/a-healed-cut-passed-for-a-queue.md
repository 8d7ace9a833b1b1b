# A healed cut passed for a queue

An independent tester (a model) saw it once, on real processes, and guessed the cause.

**How it showed.** A one-way cut of 36 s healed. 15 s later some requests had no route, and got `EIO` after 32.6 s, not 15. No port was narrow.
We repeated it with six clients' requests of up to 256 KiB and a deadline of 3 s. After cuts of 14 and 24 s, the error was late in 4 rounds of 8, by up to 13 s. After cuts of 8 s it never was, in 6.

**Cause.** The kernel can time a round trip that spans a cut, and that began [an allowance for queues](../../design/allowing-for-queues.md) on every node. A build that printed each long trip showed two ways:

- [The test for loss](loss-passed-for-a-queue.md) asks what share of the packets was resent. In a cut TCP resends one at each time-out, so a connection that had been busy showed 7 of 405.
- The kernel's average remembers that trip. A later ping waited 140 ms, and the kernel still said 4 s.

**Fix.** A long trip with resends earns an allowance only if the connection's last ping was late too, or the kernel timed a slow trip in the first 3 s of this one's wait (`mayBeHealedCut`).
And no trip counts for more than twice what its ping has waited.

**Tests.** `TestAHealedCutEarnsNoAllowance` fails in both ways without the fix. Two tests beside it hold sudden and growing queues to their allowance.
On labs with cuts of 24 s, 17 errors of 18 then came at 3.0 s, and one at 4.4 s. That build allowed four times a ping's wait, so we halved it, and six more came at 3.0 s. Four labs with narrow ports had no error.

**Cost.** Nothing on a request's path. A connection that meets a queue of over 3 s with neither sign reports it one ping later. In the simulation's stories of narrow ports and relays, that concerned none of 400,000 long trips.

**What remains.** A cut of under 3 s, or one that follows a late pong, can still pass for a queue. Nothing at the sender tells those apart.
`TestABriefCutEarnsNoAllowance` shows the first as an expected failure: a cut of 2 s counts as a queue of 500 ms. It plays one link, and does not time the late error.

**What failed.** A light load, of one writer and one reader, earned no allowance in 20 cuts: it sends too few packets. And we first meant to leave out connections that had been judged cut, but a mark set at that judgment was on none of those at fault.

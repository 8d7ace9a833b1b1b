# Requests got EIO behind a queue at a relay

[An allowance for queues](../../design/allowing-for-queues.md) has since fixed this, and both tests pass.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Plain cuts left one chain of three relays between gateways and servers, and the middle one had a port of 1 MiB/s. Six clients with one request of 1 MiB each got `EIO` for as long as that lasted.

**Cause.** The routes were stable, but a round trip took many seconds, so the servers looked silent. A queue puts off the deadline, but only the kernel's figures for a direct link counted as a sign of one.
So requests failed at 15 s. Their data still had to cross the relay, ahead of the next requests.

**The fix that was undone.** A node remembered for up to 26 s that a detour had taken a second or more to answer, and meanwhile no deadline ended a request that needed a detour.
On real processes three runs then had no `EIO` after the first 30 s, with waits of up to 80 s.
But a round trip that has waited out a plain cut is as slow. So after ordinary cuts, requests with no route got their `EIO` up to 105 s late: seed 493 of `TestSeeds` broke that promise in 18 runs of 36, and in none of 36 without the rule.
`TestADetourThatWasCutPutsOffNoError` plays that seed. `TestAShortCutOfADetourPutsOffNoLaterError` cuts the only detour for 6 s just before an outage: it failed in 100 runs of 100 with the rule put back, and in none of 200 without.
Cuts are far commoner than a relay that narrow.

Before that we judged each server by its own detour, and then only requests that already had a detour. Both left `EIO` in the simulation: a server that is first called after the queue has formed has no route yet.

**Tests.** `TestRequestsBehindANarrowRelayOnlyWait` was then expected to fail. So was `TestRequestsWaitForTheFirstRouteThroughANarrowRelay`, at 128 KiB/s, which the fix did not cure: until some detour has answered, there is no sign of the queue. That test has since been replaced: the [known issues](../../../docs/known-issues.md) and [guarantees](../../../docs/guarantees.md) say what is still open.

**Cost.** None, as the product is unchanged.

# Requests got EIO behind a queue at a relay

**Found by** an independent tester (a model), on real processes.

**How it showed.** Plain cuts left one chain of three relays between gateways and servers, and the middle one had a port of 1 MiB/s. Six clients with one request of 1 MiB each got `EIO` for as long as that lasted.

**Cause.** The routes were stable, but a round trip took many seconds, so the servers looked silent. A queue puts off the deadline, but only the kernel's figures for a direct link counted as a sign of one.
So requests failed at 15 s. Their data still had to cross the relay, ahead of the next requests.

**Fix.** A node remembers that a detour has taken a second or more to answer, for 10 s and twice that trip (at most 26 s). Meanwhile no deadline ends a request that is on a detour or waits for one.
A piece that another node has forwarded is not covered, since it can try another gateway. Nothing but the deadline uses this sign.

**Test.** `TestRequestsBehindANarrowRelayOnlyWait` failed 4 runs of 5 without the fix. On real processes two runs had no `EIO` after the first 30 s, nor had one with lossy detours beside the chain.
The longest waits were 18, 63 and 80 s, so the tester's script, which allows 30 s, still failed two of the three.

**Cost.** While one of a gateway's detours is that slow, whether from a queue or from loss, a request that has no route gets its `EIO` late, by up to 105 s.

**What failed.** We first judged each server by its own detour, and then only requests that already had a detour. Both left `EIO` in the simulation: a server that is first called after the queue has formed has no route yet.

**What is left.** Until some detour has answered, the gateway has no sign of the queue, so the first requests after the cut can still get `EIO`. With a narrow enough port later ones do too.
`TestRequestsWaitForTheFirstRouteThroughANarrowRelay` shows that at 128 KiB/s, and is expected to fail. It has no fix, so no cost.
The waits are also about twice what the requests' own bytes need, or more. We have not traced what else crosses the relay. Requests through `attach` were not tried.

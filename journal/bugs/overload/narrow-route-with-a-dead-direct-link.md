# A narrow clean route was left when the direct link was dead

**Found by** an independent tester (a model), on real processes, while checking the last change in [a narrow clean route](narrow-clean-route.md). That change had caused it.

**How it showed.** The gateways were cut from the servers, the only clean chain had a relay with a port of 2 MiB/s, and the other detours lost half their packets.
Six clients with one request of 1 MiB each got `EIO` up to 110 s into the fault.

**Cause.** The sound path got its patience only if the direct link had shown a queue, which a dead link never does. So the calls left it for a lossy path whenever the relay's queue held them, and began again.

**Fix.** The sound path also counts as narrow for 20 s after one of its own round trips has taken 250 ms: a pong, or the echo by which it was taken (`link/narrow.go`).
The echo has to count. In a trace, many connections were left before their first pong.

**Test.** `TestANarrowRouteIsKeptThoughTheDirectLinkIsDead` counts the changes of route. There were 22 to 30 in a minute without the fix, and at most 2 in 50 runs with it.
The tester's script passed 3 runs of 3, and its control 1 of 1. Seed 9 of `TestSeeds`, for which the faulty rule was made, passed 120 runs of 120.

Those runs also had [a rule that was undone](queue-at-a-relay.md). Without it the script fails again, for that open bug, with 2 errors a run where it had 6.

**Cost.** If such a path is cut within those 20 s, the calls wait 4 or 8 s before they leave it. A round trip that waited for a cut to heal looks the same as one that waited in a queue.

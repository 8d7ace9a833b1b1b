# A fleet that is short of CPU does not recover from a power cut

Still open. An independent tester (a model) showed it with 120 servers and 36 gateways on 3 cores. Its script, `fleet-never-serves-after-power-cut.py`, is too large for CI.

## Cause

By that tester's patched builds, the search for detours feeds the lateness that starts it. Surveys are one part: while a call waits, each node asks at a rate that
grows with the fleet, and lateness at most halves it. Without surveys the fleet served more, and still did not recover.

## What is fixed

Both surveys, the canvass and the later waves now share one allowance (`route/yield.go`). It shrinks with the square of the node's lateness and round trips beyond 20 ms,
down to the node's share of 1,500 queries a second. `TestSurveysYieldInAStarvedFleet` went from 18,000 queries a second to about 600.

The cost is that a large fleet whose round trips really are that long finds a long route more slowly: at 520 nodes and 0.2 s, one pass takes minutes. Clusters of up to 30 nodes survey as fast as before.

## What remains

That did not end the collapse. With the fix, the script's set-up failed in its one run, because the managers stopped answering. A second lab of that size, with no volume or client, came up and
took 2.4 of its 3 cores when idle. After a power cut it had not settled in 55 s. Other work could run on those cores, so neither run was clean.

A short profile of that lab had no one cause. Carried frames took 9% of the servers' time and 18% of the gateways', where the tester had found 29% overall. Dials took 4% and 14%.
We did not try dropping the dials that a query asks for while a node is late, since some routes are found only by them.

Later the script ran twice on cores with no other lab or test. Its set-up held, and both runs collapsed: no prompt read 51 and 92 s after the cut, with memory still rising. A lab of that size with no volume or client settled within a minute.
The profile was as flat as before: carried frames 13%, dials 8%, handshakes 8%, answers to queries 6%. The logs had over 5,000 moves to a detour, with no fault in the network.

No test in CI shows the collapse. `TestAStarvedFleetAddsNoWork`, which is expected to fail, shows what feeds it: with no link cut, 16 nodes whose connections are served only in turns exchange six times the frames that they do when healthy.
Their timers are on time there, so it leaves out what a node saves when it notices its own lateness.

## What failed

We could not make a small simulation collapse for this reason. Most cases had one run.

| stand-in for a shortage of CPU | result |
| --- | --- |
| Every port choked, with 12 or 16 servers | One fleet served before its restart and not after. But others failed with no restart at all, so the ports were simply too narrow. |
| All hosts' writes take turns in one queue, with 8 to 40 servers | Each fleet that kept up before its restart recovered within 30 s, with clients or without. One run did not end in the time that we gave it. |

We also guessed that a node would count such round trips as crowding. After 20 s it has taken them for its distance, and does not slow down at all.

On real processes we also tried a build in which a node that is late, or whose round trips are, searches only round links that are proved cut. The script's set-up collapsed in its one run, so we dropped that.

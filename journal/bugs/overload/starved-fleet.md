# A fleet that is short of CPU does not recover from a power cut

It now serves again within a minute: see [the fix](#the-fix). An independent tester (a model) showed it with 120 servers and 36 gateways on 3 cores. Its script, `fleet-never-serves-after-power-cut.py`, is too large for CI.

## Cause

By that tester's patched builds, the search for detours feeds the lateness that starts it. Surveys are one part: while a call waits, each node asks at a rate that
grows with the fleet, and lateness at most halves it. Without surveys the fleet served more, and still did not recover.

## A first try

Both surveys, the canvass and the later waves now share one allowance (`route/yield.go`). It shrinks with the square of the node's lateness and round trips beyond 20 ms,
down to the node's share of 1,500 queries a second. `TestSurveysYieldInAStarvedFleet` went from 18,000 queries a second to about 600.

The cost is that a large fleet whose round trips really are that long finds a long route more slowly: at 520 nodes and 0.2 s, one pass takes minutes. Clusters of up to 30 nodes survey as fast as before.

That did not end the collapse. With the fix, the script's set-up failed in its one run, because the managers stopped answering. A second lab of that size, with no volume or client, came up and
took 2.4 of its 3 cores when idle. After a power cut it had not settled in 55 s. Other work could run on those cores, so neither run was clean.

A short profile of that lab had no one cause. Carried frames took 9% of the servers' time and 18% of the gateways', where the tester had found 29% overall. Dials took 4% and 14%.
We did not try dropping the dials that a query asks for while a node is late, since some routes are found only by them.

Later the script ran twice on cores with no other lab or test. Its set-up held, and both runs collapsed: no prompt read 51 and 92 s after the cut, with memory still rising. A lab of that size with no volume or client settled within a minute.
The profile was as flat as before: carried frames 13%, dials 8%, handshakes 8%, answers to queries 6%. The logs had over 5,000 moves to a detour, with no fault in the network.

No test in CI shows the collapse. `TestAStarvedFleetAddsNoWork`, showed what feeds it: with no link cut, 16 nodes whose connections are served only in turns exchanged six times the frames that they do when healthy.
Their timers are on time there, so it leaves out what a node saves when it notices its own lateness.

## The fix

Profiles were flat, so we counted instead: every frame, dial, handshake and search, by its reason. Probes, echoes and queries were nearly half of all frames, and many searches had no connection to
leave, since their handshake was still waiting for a processor. Each detour then cost a second handshake, and twice the work for every call.

1. **Searches for a peer whose kernel has all our bytes share a small budget:** 64 probes, and the node's share of 640 a second. Those that win are given back.
2. **A starved node searches only where a kernel shows that packets are lost** (`link/starved.go`), or after 16 s. It is starved if it has lately lost a sixth of its time, and never after one pause.
3. It does not count a refused dial as loss, since that peer has most likely yet to start. It goes back to a direct link without probation, and lets a slow handshake finish.

Each row adds to the last. The lab's cores were shared with jobs of low priority, and each figure is one run.

| | frames in `TestAStarvedFleetAddsNoWork`, where health has 20,800 | the script: service is whole after |
| --- | --- | --- |
| Before | 131,000 | never |
| Rule 1 | 11,600 | No prompt read at 46 s, with 6.6 GiB and rising |
| Rule 2, with a wait of 8 s | | 87 prompt reads of 1,800 at 46 s, with 4.8 GiB and falling |
| 16 s, refusals and probation | | 46 s, with 4.2 GiB at most |
| An unanswered dial counts after 1.5 s, and not 0.1 | | 56 s |
| Handshakes are left to finish | | 51 s |

The last two are within the noise. What remains is mostly needed: about 13,000 handshakes on three cores, of which a gateway has to do hundreds with a fiftieth of a core. Plain clients get `EIO` until then.
A server and a gateway each dial the other, so sharing one connection would save about a third of those.

**The price.** A starved node finds a cut after 56 ms, where it took about 15, and a firewall that refuses only after 16 s.

## Doing less each second

We had thought that the rest was handshakes. Counted over time, they were over after 25 s of 51. The rest was work that goes by the clock, which took longer the longer the start did.
Every link of a starved node is late, so it sent four times its usual reports, each listing every unit that waited. Looks at silent links took another seventh of the time.

| | service is whole after, s |
| --- | --- |
| Before | 51, 56 |
| A starved node looks only every 250 ms at a link that has been silent for 90 ms, and has no search | 51 |
| It reports only once a second | 41 |
| **Both** | 30 |
| Both, for every link. Not taken: a cut would be found up to half a second later, and there were more searches. | 35 |

Each is one run, and the script looks every 5 s. Neither rule has a test in CI. The price is that a starved node's news of a link can be a second later. Plain clients still get `EIO` meanwhile.

## What failed

We could not make a small simulation collapse for this reason. Most cases had one run.

| stand-in for a shortage of CPU | result |
| --- | --- |
| Every port choked, with 12 or 16 servers | One fleet served before its restart and not after. But others failed with no restart at all, so the ports were simply too narrow. |
| All hosts' writes take turns in one queue, with 8 to 40 servers | Each fleet that kept up before its restart recovered within 30 s, with clients or without. One run did not end in the time that we gave it. |

We also guessed that a node would count such round trips as crowding. After 20 s it has taken them for its distance, and does not slow down at all.

On real processes we also tried a build in which a node that is late, or whose round trips are, searches only round links that are proved cut. The script's set-up collapsed in its one run, so we dropped that.
It was close to the fix, and one run was too little to judge it by.

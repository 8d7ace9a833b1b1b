# A fleet that is short of CPU does not recover from a power cut

Still open. An independent tester (a model) showed it with 120 servers and 36 gateways on 3 cores. Its script, `fleet-never-serves-after-power-cut.py`, is too large for CI.

## Cause

By that tester's patched builds, the search for detours feeds the lateness that starts it. Surveys are one part: while a call waits, each node asks at a rate that
grows with the fleet, and lateness at most halves it. Without surveys the fleet served more, and still did not recover.

## Test

`TestSurveysYieldInAStarvedFleet` shows that part alone, in the model of routes, and is expected to fail. With round trips of 0.2 s, one gateway's rate times 120 is
18,000 queries a second, where surveys that no call waits for share 1,500. It does not show the collapse, so a fix must also pass the script.

## What failed

We could not make a small simulation collapse for this reason. Most cases had one run.

| stand-in for a shortage of CPU | result |
| --- | --- |
| Every port choked, with 12 or 16 servers | One fleet served before its restart and not after. But others failed with no restart at all, so the ports were simply too narrow. |
| All hosts' writes take turns in one queue, with 8 to 40 servers | Each fleet that kept up before its restart recovered within 30 s, with clients or without. One run did not end in the time that we gave it. |

We also guessed that a node would count such round trips as crowding. After 20 s it has taken them for its distance, and does not slow down at all.

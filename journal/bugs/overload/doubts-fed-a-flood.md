# A gateway's doubts fed a flood of reads

## The problem

`TestAnOverloadOfEveryServerStartsNoHedge` failed in CI, with 172 hedges. It narrows every server's port to 4 MiB/s, and floods them with reads.
We took it for a rare failure. In a loop it failed in 16 of 60 runs, whatever `GOMAXPROCS` was, and in none of 60 at dae66154. A bisection gave baed7261.

That commit has a gateway tell all of a server's partners to ping it, once [any request has waited 5 ms](../../design/where-a-pauses-time-goes.md) in silence.
A flood's first reads wait 30 to 150 ms, so every server was doubted. The partners' pings met the same queues. So they searched for detours,
and after 80 ms asked the managers for probers, who dialled too. Every request was refused, but all of that crossed the narrow ports.

| | requests to the log in a run | the longest read of a run, ms | runs with a hedge |
| --- | --- | --- | --- |
| Before baed7261 | 0 | 96 to 159 | 0 of 60 |
| With doubts | 27 to 38 | 162 to 374 | 16 of 60 |
| **A heavy client's read raises none** | not counted | 96 to 167 | 0 of 200 |

A heavy client's read is hedged after 250 ms, so the hedges were only the symptom. The flood also took about 12% longer.

## The options

- **Chosen: a heavy client's read raises no doubt.** The scheduler lets that client make a queue, so its lateness says little. The hedger has the same rule.
- **Only writes raise doubts.** Not built. A light client's read is often the first to meet a pause, and the drop then begins before the next write comes.
- **No doubt while most servers are silent.** Not built. The trace showed the servers falling silent in turn, and not together.
- **More patience in the hedger.** That would have passed the test, and left the wasted work.

## A flood of writes, behind the gateway's own narrow port

`TestPortsThatNarrowSuddenlyCauseNoDecisionAndLittleWaste` lets the servers be sent 200% of the bytes needed. It failed in 9 of 30 runs, from the same commit.
We counted every frame by its kind. Routine probes take 37 points in its 38 s, and the two trials that convict the gateway 21. The rest was new:

- **Doubts.** Each has all partners send a ping of 9 KiB, every 20 ms, and a port of 1 MiB/s leaves most servers silent for 5 ms.
- **Races.** They are meant to stop once all writes have been late for 200 ms. But when the usual write took 4 s, none was late any more, and the next that took 16 s began them afresh.

| | median | worst | over 200% |
| --- | --- | --- | --- |
| Before baed7261 | 175 | 198 | 0 of 14 |
| With doubts and races | 195 | 217 | 9 of 30 |
| No race while the usual write takes 200 ms | 178 | 186 | 0 of 48 |
| That, and a doubt allows for the link's slack | 173 | 198 | 0 of 48 |
| **That, and no doubt of a server that is behind a long queue** | 173 | 205 | 1 of 156 |

The worst figures are chance. We chose the last row over the one before it, since a busy machine's round trips earn slack too, and its pauses would be found later.
The tail was older than the doubts. It came from [searches for a sound path](short-queues-had-every-link-tested.md).

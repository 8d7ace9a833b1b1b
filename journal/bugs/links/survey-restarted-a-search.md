# A survey's answer began a search again

`TestCallsFirstArriveInOrderThroughChangingRoutes` failed in 46 runs of 1,000, and failed in the release too. Every 300 ms it heals one of five routes and cuts the other four. Its limit is 250 ms.

## Cause

A trace of the slow steps' probes, echoes and dials showed three parts.

- **Up to 200 ms is TCP's.** The healed link holds bytes from its cut, and the simulated network sends them again at a random moment within 200 ms. A probe waits behind them. The slowest of 40 steps is near 200 ms.
- **A search that prefers a sound path holds its guesses back for 200 ms.** So many failed detours start [the survey of sound links](lossy-detours-hide-a-clean-route.md), and here the path that it names is soon cut.
  With 10 to 30 ms to notice the cut and three waves, such a step takes 220 to 241 ms.
- **The fault: the survey's answer ended the search that was under way.** The next one began with that path, and so with a whole new hold. Calls that had waited 55 ms then waited 200 ms more.
  The echoes of the ended search were ignored: in one trace the working relay answered at 97 ms, and was taken at 256 ms.

## Fix

A search that is younger than 300 ms is offered the path, and goes on (`offerSound`, in `link/sound.go`). An older one begins again, as before. No budget or gap changes.
`TestASoundPathJoinsAYoungSearchAndEndsAnOldOne` fails without either half.

| slowest call of a run, in ms | runs | median | 90% | 99% | worst | over 250 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1,000 | 200 | 219 | 262 | 287 | 46 |
| A young search goes on (chosen) | 1,000 | 200 | 219 | 240 | 241 | 0 |
| Every search goes on | 1,000 | 200 | 219 | 240 | 241 | 0 |
| That, and forget the path once another has won a search (ce423421, reverted) | 320 | 200 | 218 | 225 | 238 | 0 |

The last gains little. A narrow sound path can lose one search, and would then need a new survey, which takes seconds. That cost was not measured.

We first let every search go on, and all tests passed. But the times that `TestANarrowRouteIsKeptThoughTheDirectLinkIsDead` logs had grown, within its limit of a minute.
Our guess, not traced: an old search has many probes on lossy paths, and their late echoes beat the narrow sound one.

| a caller's slowest call there, in s | samples | mean | 90% | 99% | worst |
| --- | --- | --- | --- | --- | --- |
| Before | 1,324 | 5.6 | 8.8 | 11.1 | 16.6 |
| Every search goes on | 1,269 | 6.5 | 10.0 | 16.0 | 26.8 |
| It goes on unless a queue has been seen | 382 | 6.5 | 10.3 | 15.1 | 18.7 |
| A young search goes on (chosen) | 406 | 5.7 | 9.0 | 13.0 | 15.1 |
| That, if calls wait and nothing has echoed | 412 | 5.8 | 9.0 | 13.8 | 20.9 |

## What remains

The usual 200 ms is TCP's. The hold is now 150 ms, so that the first waves leave before TCP's repair: in 80 runs the slowest call took 231 ms once and otherwise 219 at most,
where 6 of 80 had taken 236 to 241. Neither of these was built:

- Hold the guesses only for the sound path's own round trip. That is unknown for a path that has just been found, and a distant or narrow one would lose every search to lossy paths.
- Have a relay dial anew for a probe, and not wait for TCP. Every search for a dead node would then have its neighbours dial it, which is [what overloads a fleet](../overload/starved-fleet.md).

## Wrong guesses

We first suspected the reset, and then the growing gap between waves. The reset played no part in the slow traces. The gap does cost up to 70 ms when a relay has replaced its link, but those steps ended by about 220 ms.

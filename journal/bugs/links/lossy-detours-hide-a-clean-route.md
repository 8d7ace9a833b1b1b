# Lossy detours hid a clean route

An independent tester (a model) found it on real processes, in two forms. The links between gateways and servers lost half their packets, or dropped those over 20,000 bytes,
and a clean chain led through three managers. Requests got `EIO` or hung for as long as the fault lasted. With the same links dead, nothing waited over 0.1 s.

## Cause

A search takes the first path that echoes. TCP lets a lossy path do that, and probes were at most 9 KiB. Each such win ended the search before its survey began.
A survey would have walked the damaged links anyway, and a detour that answered was never left for a better one.

## Fix

The link counts a peer's mishaps: detours that fail, and silences although packets get through (`link/sound.go`).

- After six, over at least a second, a second survey walks only the **sound** links: those that have not lately held up a packet by losing it.
  Whoever is asked tests its links to the missing nodes, and the one that the query came by, with 64 KiB.
- The calls keep any route meanwhile. They move to the path that it finds, and later searches try that first.
- They stay there until the direct link is sound. One that is in use and has failed twice is probed with 64 KiB.

Both surveys draw on one allowance: see [the starved fleet](../overload/starved-fleet.md).

`TestASoundRouteIsFoundAmongDamagedOnes` has both forms in virtual time. It fails without the fix. With it, the longest call took under 7 s in 30 runs of each.
Both scripts pass: no `EIO`, and from 30 s on no request over 0.4 s.

## Cost

A peer to which every route is lossy is surveyed for as long as it is in use. A detour on a sound path that is then cut is replaced 0.2 s later than others.
Calls return to a healed direct link up to 20 s later. Queries and answers have a new field. Speed was not measured.
A clean route that is congested needed [a further fix](../overload/narrow-clean-route.md).

## Wrong guesses

The first version passed both scripts, with 4 early `EIO`s in one, and failed the new test in half its runs.

- We counted only detours' mishaps. A lossy direct link could then keep the calls for 14 s with none.
- We took a link for sound unless its losses were proved. Heavy loss passes for a queue, so the survey walked such links.
- We also padded a search's probes to 64 KiB after two mishaps. Behind a port of 1 MiB/s that gave `EIO` in a third of the runs of `TestRequestsBehindANarrowGatewayPortOnlyWait`,
  also when only nodes that had seen no queue did it. The survey needs no such probes, and takes about 2 s longer without them.
- Four mishaps were enough at first. Three resets in a row then began a survey, which `TestCallsGoBackWhenEveryDetourFails` caught.

# A rack's return

**The problem.** With [idle units held](idle-units-do-not-fail-over.md), a rack of 20 among 400 servers and 120 gateways still stalled requests for 840 to 1,686 ms when it came back. Only 350 units had to rejoin, so we had said that it was not the units' work. It was.

**Method.** A scratch build counted every frame, tick and probe by role, in steps of 10 ms. Profiles were flat and showed nothing.
Plain small labs mislead, since a fleet's budgets are constant and fill half of four cores. So that build also made each node take the fleet for seven times its size.
With 60 servers in 20 racks, 16 gateways, 1,600 copies on each server and 340 requests a second on four cores, it showed the full lab's figures: 93 to 99 ms at the loss, and 333 to 722 at the return.
The machine was shared and busy, so trust its counts more than its times. Each figure from it is one or two runs.

## Causes and rules

| found | evidence in that model | rule | after |
| --- | --- | --- | --- |
| A verdict outlasts its fault by 2 s. Meanwhile each unit that still counted the server probed it at every tick. | 29,000 to 38,000 probes in the first second. A stall of 333 and 722 ms. | A unit stops looking once the server has answered. The pair watches for a second silence, from the link's own findings. | 36 probes. 55 and 78 ms. |
| Each rejoin had its own entry, delta and save. | 49 entries for 52 rejoins | Rejoins wait for the next announcement, which is up to 100 ms away in a fleet and 3 in a small cluster. | At most 10 entries a second |
| Partners hear of a new process before it has its records. Each `Open` was refused and repeated, with a tick for each unit. After a second the copy was dropped as stalled. | 76,000 ticks a second, and 5,500 requests to drop a copy. A stall of 4,211 ms. | A starting server holds those calls. A unit that waits its turn takes no ticks, and its partner is not late. | One request. 2,581 ms. |
| The `Open`s and probes all went to a server that was busy starting. It was late, so everybody searched for it. | 2,000 probes of detours a second | Idle units open at a moment of their pair's own, within 8 s. One whose request is held does not look again. | 281 ms, and 946 in another run |
| A new process's links answer before it serves. A client that came to an idle unit waited for the rest of its start. | 1 to 3 s in a story, and 255 and 295 ms in a lab of 12 | The held requests last until it serves. A gateway that is refused by a server which is down tells the secondary. | Under 100 ms; 77 and 192 |
| Once deputies had come, an idle unit that was opening dropped its copy for a missed ping. | 1,900 such requests in 2 s | Only if a client waits | 240 |
| A restarted server asks every gateway for its receipts, on a new connection. | Half of 5,200 to 6,500 handshakes at full size, by calculation | It spreads those over 8 s, unless a copy has no partner to vouch for it. | Simulated: 165 handshakes in the first 50 ms, in place of 440 |

A rack that stays away for 65 s has all its idle units fail over, and rejoin. In the model neither cost more than 67 ms, but the first half second of that return cost 550. That was one run.

## At full size

```sh
causeway bench cuts --rows rack-isolated,rack-paused,rack-killed --racks 20 --servers 400 --gateways 120 --labs 1 --reuse \
  --small --iops 2400 --idle-units 314400 --units 36 --size 36MiB --trials 1 --scratch /dev/shm
```

All nodes shared 32 AMD EPYC cores, and the builds took turns. Neither has deputies on. The second has the first five rules, and [gives a rack up as one](a-rack-is-given-up-as-one.md).

| longest stall, ms | 18e5f9a1 | 45c319da |
| --- | --- | --- |
| Isolated: the loss | 81; 80; 1,125 | 106; 110; 103 |
| Its return | 599; 848; 782 | **16; 26; 27** |
| Paused: the loss | | 103; 91; 58 |
| Its return | | 35; 45; 30 |
| Killed: the loss | | 96; 80; 124 |
| Its return | | **1,377; 857; 2,765** |
| Stolen in the whole run, s | 43; 2; 106 | 10; 2; 42 |

**The last two rules, the narrower recall and deputies have no sound figure at this size.** Three runs of b3d101b7 lost 1,245 to 2,145 s to the host, which is a quarter to two fifths of the cores.
Two finished no row in 160 s. In the other, 266 units lacked a copy before the fault, and the isolation cost 3,653 ms and its return 2,724.
In the model, with deputies, one lab gave these losses and returns: killed 234 and 833 ms, isolated 556 and 309, paused 46 and 35, killed again 104 and 57. So deputies may have made a lost rack dearer. Measure that first.

## The prices

- A restarted rack's idle units stay uncompared for up to 8 s. If the other copy's server is lost in that time, they wait for it. `status` counts them as unknown, and not as an outage.
- A rejoin counts up to 100 ms later in a fleet.

## Wrong guesses

- **The searches after a heal were blamed on our own probes of links that were on trial.** Without those probes they fell only by a quarter. The commonest kind was for a peer that was only late, on full cores.
- **No ticks for any idle unit that is opening** was simpler. But the stall timer is what drops a secondary that never answers, as a transcript showed. So only the time in line is left out.
- **Holding `Open`s from the join on** was too late, since opening the store comes first.
- **A restarted server's own start** was suspected. It takes 0.4 s of CPU, of which no part is over a fifth.

## Idle units and lost managers

An idle unit needs the log to go on alone. So if most managers are lost within 60 s of a server, it gives `EIO` until they or that server return. That is bounded, and tested, but not mended.

| option | why not |
| --- | --- |
| Send the held requests as soon as one manager is missing | Three racks in twenty have a manager, and their loss would fail 32,000 units over at once again. It would not help where two managers go together. |
| One approval for each survivor | Hedged reads rest on what it changes. |

`snapshot list` left out the idle units whose primary was dead. It now asks any current copy, and wakes nothing.

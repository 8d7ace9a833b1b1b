# Deputies on many machines

Deputies, archives and `recover` were built on one machine, which has no real round trips, no host that pauses one node alone, and no power to lose. That leaves four questions, which 27 machines can answer.

1. Do [quick drops](three-copies-timed.md) and deputies keep their gains over ca46262b among machines that really hiccup, and what do their false drops cost?
2. Do real power losses, of racks moments apart, of a deputy with its primary, and of the whole site, cost deputies, three copies and archives nothing?
3. Does a rack's loss still take over a second, and what does its return after a kill cost?
4. Does `MSG_ZEROCOPY` gain on 1 MiB reads between machines? Loopback always copies.

Only size can answer a fifth: [where does the time go](where-the-time-goes.md) with 400 servers, 120 gateways and 9,000 clients at 900,000 IOPS?

**Power losses lost nothing. Deputies did no harm and gained about a third, while three copies were harmed. A rack still took over a second in one turn of two. Zero copy cannot be judged here.**

## Method

3 managers had 2 cores each. 15 machines for servers in 5 racks, 6 gateways and 3 machines for load had 4. Nodes had default settings and TLS, and one build's `bench load` drove every build.
Each turn began with an empty cluster. Each machine played its faults by a common clock, which it first compared with one manager's. A cut dropped both ways at the victim.

**The hosts were overcommitted.** They took 1.2 of 4 cores from the median server's machine, and 2.5 from the worst. In 12 s the median machine paused for 25 ms, and the worst for 60 to 170.
A bare round trip took 4 ms, and one in a hundred 30. A sync took 1.3 ms, and one in a hundred 26. So a stall of 42 ms cannot be seen here. Speeds also change from turn to turn.

A long window's longest wait is mostly the hosts'. So the tables give the longest wait of requests that were due or under way in a fault's first second, beside that of the median second with no fault. Figures are ms.

## 1. Gains

24c57980 took turns with the last release, with the full check. The first turn had 5,760 requests of 4 KiB a second, and the others 1,200. Every answer was right, and none was an error.

| fault, for 3 s | ca46262b | two copies | three copies |
| --- | --- | --- | --- |
| None | 223, 171, 138 | 207, 171, 127 | 275, 246, 194 |
| Paused | 590, 454, 357 | 563, 412, 167 | 420, **809**, **718** |
| Cut from the gateways | 231, 178, 178 | 222, 130, 185 | **592**, 339, 255 |
| Killed | 406, 133, 211 | 439, **304**, 180 | 451, 370, 224 |
| Isolated | 408, 559, 622 | 474, 316, 321 | 339, 226, 486 |
| A rack of 3 isolated | 337, 1,023, 591 | **549**, 464, 215 | 909, 266, 365 |
| That rack killed | 327, 802, 299 | **441**, 323, 296 | 963, 319, 333 |
| The median request | 20, 20, 20 | 16, 16, 10 | 18, 20, 17 |
| False drops in 12 s | 0, 0, 0 | 5, 0, 2 | **81, 42, 53** |

A false drop is one entry of the log, for one or more units. Once a deputy's log relieved a primary that had no fault.

## 2. Power

24c57980 served 72 owned and 12 shared volumes, half with three copies, under the hostile mix and the full check. One archive was being read and compared, and another was being made.

| loss | what it aims at |
| --- | --- |
| Two racks, 1 s apart | Deputies that have just begun |
| Three racks in 3 s, of which the first came back first | Stale copies without their partners |
| All servers, with a rack paused for 4 s before; and again 1 s after they had started | Deputies and their primaries together, and recovery |
| A rack, and 5 s later all servers; another rack came back 11 s after the rest | Old copies that return before a deputy or a primary |
| The whole site | |
| The whole site, with a rack paused before, and one server that stayed down | `recover`, where only a deputy has the last writes |

**Nothing was lost in 802,664 requests.** The 1,944 errors were all on connections to gateways that lost power. `recover` went on without the absent server in 12 s, and deputies' logs brought its 11 only copies' partners up to date.
Both archives read back right, and so did 1,903 MiB of one during the losses. These machines keep direct writes through a loss, and we did not read each copy alone.

Before `recover`, `status` offered `accept-loss` for those 11 units, which would have lost writes that a running deputy had.

## 3. A rack

Four servers on each machine made racks of 12, with 1.5 PB of thin volumes and 6,750 requests a second. These are the longest waits of each whole window.

| | ca46262b | 103dad0b |
| --- | --- | --- |
| A usual second | 406 | 266, 510 |
| Isolated | 2,215 | 686, **2,053** |
| Killed | 940 | 611, **2,253** |
| Its return | 735 | **1,035, 3,052** |

In the bad turn a killed rack was given up server by server over 1.2 s, and thousands of idle units failed over. An editing client of 5 MB/s also fell 46 s behind, with no fault, in the gateway's queue.

## 4. Zero copy

The tunnel's device copies every packet: the kernel reported 6,194 of 6,197 sends as copied. So `MSG_ZEROCOPY` stays reverted, and needs a real card.

## Wrong guesses and mistakes

- **We took the stolen time for our own load's.** At a fifth of the load it was the same.
- **One turn said that deputies had gained nothing.** Three turns, and the first second in place of the window, said a third.
- We allowed 14 s to fill 1.5 GiB, which took 19. One run of 45,000 IOPS has no check, since our script stopped the gateways before the read-back.
  It showed [the rounds feeding themselves](rounds-among-jitter.md), and [windows that starve clients](../bugs/overload/windows-starved-clients-among-hiccups.md).

## After the fixes

The answers led to fixes, and to a last question for 27 machines: do those hold among real hiccups? 58d1e1bd ran on a new cluster of the same shape, whose hosts were quieter: they took at most 0.2 cores from the median machine, and up to 2.3 from the worst.
So compare its columns only with each other. The builds took turns. Every answer was right, and none was an error.

| 15 servers, 1,200 IOPS | ca46262b | two copies | three copies |
| --- | --- | --- | --- |
| The machines' longest pause, with no fault | 21, 22, 11 | 22, 46, 24 | 36, 27, 22 |
| No fault | 64, 53, 28 | 35, 77, 55 | 85, 64, 38 |
| Paused | 345, 416, 332 | 113, 110, 149 | 156, 173, 83 |
| Cut from the gateways | 81, 55, 36 | 52, 71, 37 | 54, 72, 75 |
| Killed | 70, 54, 71 | **76, 104, 104** | 159, 105, 66 |
| Isolated | 119, 87, 83 | 68, 98, 136 | 175, 150, 90 |
| A rack of 3 isolated | 196, 105, 127 | 89, 184, 111 | 113, 149, 128 |
| That rack killed | 79, 93, 89 | **88, 143, 101** | 126, 72, 105 |
| All of its return | 87, 40, 51 | **104, 89, 216** | 53, 60, 88 |
| The median request | 9.5, 9.5, 7.4 | 6.5, 9.5, 6.6 | 9.5, 7.3, 6.0 |
| False drops in 12 s | 0, 0, 0 | 1, 3, 7 | 28, 25, 14 |

| 60 servers, 1.5 PB, 6,750 IOPS | ca46262b | two copies |
| --- | --- | --- |
| No fault | 158, 142, 129 | 61, 95, 69 |
| Paused | 386, 144, 322 | 61, 75, 126 |
| A rack of 12 isolated | 635, 794, 474 | 264, 315, 407 |
| That rack killed | 579, 1,180, 788 | 316, 385, 479 |
| All of its return | 789, 345, 366 | 167, 181, 385 |
| The median request | 10.9, 10.8, 10.3 | 5.5, 6.6, 7.4 |
| False drops in 10 s | 0, 0, 0 | 0, 35, 28 |

- **A pause costs a third of what it did, and a rack of 12 under half a second.** Three copies no longer stall more for their false drops.
- **The targets are still missed.** A pause costs 33 to 94 ms more than a second with no fault, and a rack of 12 costs 200 to 410 more, against 100.
  In the pause that we read, the partners' drops came one by one, from 68 to 168 ms.
- **Among 15 servers a kill, and a killed rack's return, are slower than in the last release** in every turn. The hosts were also noisier in two of those three turns. [A later entry](a-kill-among-machines.md) traces both.

At a twentieth of the fleet's load, with 30 servers and some video, it served 45,000 IOPS at a median of 13 ms, with the slowest 1% from 62. The longest wait was 179, and no client fell behind. That was one turn.
Within the gateway a read took 5.8 ms, beside a bare round trip of 2.7. A write took 16, of which 5.7 was for the managers. Servers made 6 rounds a second.

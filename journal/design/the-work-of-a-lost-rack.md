# The work of a lost rack

**The problem.** [A rack at full size](a-rack-at-full-size.md) left two misses. With two copies, forty partners had made an isolated rack cost 98 to 788 ms. With three, a rack cost seconds, and once a write went to one copy.
In virtual time neither shows, so the time is CPU: 523 nodes share 32 cores, of which they use 10 at rest with two copies, and 13 with three.

**How it was found.** A scratch build counted every call, probe, dial and wake-up by role and cause, and each process's CPU, in steps of 50 ms. Most runs were of 100 servers and 30 gateways on 8 or 5 shared cores,
with every budget of the fleet divided by four. Without that division the small lab is four times as harsh, since it does a quarter of the work in a quarter of the time.
No profile had a hot spot. The work is a dozen kinds of message, and each kind that answers lateness makes more of it.

## One copy

Two histories put writes on one disk after a single fault. `sim/three/late_test.go` stages both, and 9 of its 16 cases failed, with 290 to 570 such writes each.

| history | rule now |
| --- | --- |
| One server of a unit dies while another is 20 ms late. The late one is named first, and dropped quickly. Then the dead one is. | The leader grants a quick drop only if the third copy answers it too. |
| The late one had been dropped before, and is the reserve. It counted as failed once it was 20 ms overdue. | It is waited for until its kernel is mute, or it has been silent as long as witnesses wait. |

So a late server beside a dead one holds writes up for as long as it is late. A reserve that lacks more than 160 ms of copying is still not waited for: that is a second fault.

## Work that followed pairs

Counts are from the quarter lab, in the first second or so, unless they say otherwise. Each is from one or two runs. The changes were made in batches, so only these counts show what each does alone.

| what | before | change | after |
| --- | --- | --- | --- |
| An idle pair probed its partner after the verdict, which is a search | 22 searches by 22 partners, simulated | It asks on the verdict, once, at a moment of its own within up to 2 s | 4 |
| Two changed links made a node sweep its row | 4,000 to 4,900 probes | Changes within one rack sweep that rack | Under 400 |
| A secondary probed its primary twice to free a tail. Loads that start together did so in step, each second, fault or not. | 7 to 10 pings a second for each server, beside its 7 replicated writes | A tail of under 32 KiB waits for a routine probe | None at rest in two trials of three |
| A drop was urgent news to the secondary that stays, which so learnt of the whole rack at once | | It is urgent only to a copy that comes or goes | Not counted apart |
| A killed server was at once sent a resync | 1,500 probes | That waits for its answer | Under 400 |
| Refused links were redialled | 1,800 dials | At the fleet's pace, unless a call waits | 520 |
| Silent links that nobody waits for were looked at every 50 ms | 11,400 wake-ups, of which 1,800 at rest | Less often as the silence grows | 6,600 |
| Each failover woke every watch on the leader | A sixth of the managers' extra CPU | They share an announcement | Not seen in their total |

Confirmations and trials that no client awaits now also stop searching for a dead server, and a partner's silence no longer has a server sample its gateways.

## Work that followed lateness

With 5 cores, a moment's stolen CPU kept the lab full for over 3 s. In each 200 ms it made 1,150 calls for its load and 3,400 for remedies.

| remedy | bound |
| --- | --- |
| A round of witnesses is about forty calls and connections | Once nine suspects have been acquitted, the leader looks alone first (`manager/screen.go`). 24 late servers cost at most 12 rounds, not 24, and a paused one is given up as soon as before. |
| Each link learnt for itself that its peer was late, and most links are used once in seconds | A node of a fleet of 40 or more pools the delays that it has seen in three racks (`health/crowd.go`). They excuse a silence, a ping and a hedge, but never a mute kernel. |
| Races, tries of a port, checks of a link, and asking every manager | Each has a budget for the whole fleet (`member/share.go`). |
| In a large fleet some server is always late, so the brake never saw three askers in a row | A rack passes it with three times the late machines of any other. |

**The costs.** After such a crowd, a fault is found later for about a second: a cut by up to 250 ms. While the leader screens, a dead machine waits 5 ms more.
An idle unit went on alone up to 2 s later in a large fleet, and if its survivor restarted in that time, it waited for its partner. That delay has [since gone](../bugs/copies/idle-units-went-alone-late.md).

## Wrong guesses

- **The keepers of receipts** are dialled ahead, and made 400 calls at full size, beside 41,000 pings. **Races** were 1,900, beside 48,000.
- **Pooling delays alone** did not end the collapse. A lightly loaded server meets five late answers a second, so it took over half a second to see three racks. Routine probes now count too.
- **Pings were taken for the monitor's,** until they were counted by cause. That hid the tails' for two runs at full size.
- **One write took 438 ms on idle cores.** The likely cause was a link whose last round trip, in the fill, still excused its silence. That excuse now fades. It was not reproduced.

## Results

Longest stalls in ms at 400 × 120, with the [same command](a-rack-at-full-size.md) and the counters, on a quiet machine's 32 AMD EPYC cores. Where there are two figures, the second is from the rack's return on.
**Each cell is one trial, and the builds did not take turns.** The host was often not quiet.

| build | copies | isolated | killed | paused | cores waited for the host, s |
| --- | --- | --- | --- | --- | --- |
| 4cb8ab0a | 2 | 195 | 566; 3,122 | | 189 |
| The first batch, as in 91cb3687 | 2 | 750; 943 | 998 | | 455 |
| With fewer wake-ups and pooled delays, as in 7bb2ddb7 | 2 | 191; 267 | 286; 656 | 357 | 773 |
| 4cb8ab0a | 3 | 1,506; 2,736 | 8,392, and 2 writes on one copy | | 66 |
| As in 91cb3687 | 3 | 680 | 2,666 | | 472 |
| As in 7bb2ddb7 | 3 | 2,436 | 1,342 | 1,869 | 54 |
| **With all, as in 2e93af68** | 3 | **194** | **623** | **423** | 10 |

No request failed, and after 4cb8ab0a no write to three copies went to one.

- **Two copies are not shown to be back at b302a5a5's 123 to 130 ms.** Both runs lost up to a third of their cores to the host, and the last build was not run.
- **Three copies miss their 120 and 200 ms.** The cores are still full for most of a second.
- **Reads miss their 42 and 80 ms.** In the third row they took 229, 439 and 44, and in the last 119, 623 and 412. In the quarter lab on 8 cores, with two copies, they took 19 to 24.

In a lab of 12 nodes, on four cores of a shared machine, at 1,900 IOPS:

| fault | two copies | three, just afterwards | three, later, beside other load | target: median, worst |
| --- | --- | --- | --- | --- |
| None | 63, 29 | 45, 32 | | |
| Killed | 39, 34 | 27, 33 | 31, 37, 39, 51, 60, 77 | 42, 80 |
| Isolated | 55, 58 | 53, 44 | | 42, 80 |
| Paused | 302, 318 | 35, 55 | 32, 69, 70, 84, 97, 106 | 60, 100 |
| Stuttering | 106, 111 | 59, 59 | | |
| A narrow port | 163, 298 | 56, 36 | | 60, 100 |
| A server and the leader | 214, 298 | 226, 206 | | No worse |
| Two killed or isolated | | | 57, 74, 104, 105 | 150, 300 |
| Two paused | | | 325, 325 | 150, 300 |

## What is left

**`--copies` stays hidden.** A killed or paused rack still stalls three copies longer than two. And in one run on 20 virtual machines, three copies made 40 to 60 quick drops in 12 s with no fault.
Real faults there found units already short, so each brought approvals to write alone, and stalls of 203 to 484 ms, against 338 to 420 with two copies.

Next, in order:

1. Let the leader learn the length of hiccups from the quick drops that prove wrong, and wait that long, as it does before a verdict.
2. Time two copies in turn with b302a5a5, on a host that is quiet.
3. Delay the witnesses for a server whose units can all spare it. Their probes and the recalls are 3,000 or more messages in the first 200 ms, when no client needs the verdict.
4. Give the fleet's budgets, the paced redials, the dropped confirmations and the fading excuse tests of their own.

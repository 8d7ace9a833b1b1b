# One decision for a lost server

**The problem.** On 48 busy virtual machines a paused server stalled the median volume that had a copy on it for 446 to 562 ms, against 30 to 45 just before. A quiet lab takes 30.
[Quick drops](quick-drops.md) were built for round trips of under a millisecond. They had two fixed limits of 10 ms: for the leader's race, and for the asker's test of its ports. On those machines a round trip with a manager takes 5 to 10 ms.
So the units were refused, asked again after 4 ms, called the probers beside that, and were served by the probers in the end.

**A pause now costs 206 to 275 ms there, in turn with 295 to 448, and each partner asks once.** The target was 42 ms beyond the stall just before, which was about 75. [Two things](#what-stands-in-the-way) stand in the way.

## The rules

| rule | where |
| --- | --- |
| A request stays at the leader until it is decided. The race waits for the asker however long that takes, and for the others three times as long. | `manager/ping_race.go` |
| The slower the winners were, the longer the silence must have lasted: 8 ms for each of their milliseconds, up to 80. The asker says how long it has lasted already. | `manager/quick.go`, `wire.Silence` |
| A server that has lately come back from a longer silence gets twice that in place of the 80, up to 250 ms. | `manager/silences.go` |
| A silence that has outlasted those is decided. Other partners' requests then need no ping, since each has just heard from its deputy. | The same |
| A server whose patience is over 40 ms asks at half of it, or at 40. The leader waits out the rest. | `server/spare.go` |
| The leader confirms its office, and tries its log, during the race. | `manager/committing.go` |
| No unit calls the probers while its quick request is open, unless the port refuses or the silence has lasted 240 ms. | `replica/spare.go` |
| The test of ports allows for a bare round trip, and its wait follows the patience. One failure is not believed. | `server/even_ports.go` |
| No delay excuses a port that refuses. A gateway tells the partners at once, and the leader needs no margin. | `health/silence.go`, `gateway/doubt.go` |
| Other racks' delays put off only the pings beyond a node's budget. | `link/overdue.go` |

All of them only choose when to ask for a compare-and-swap that is safe at any time. No entry of the log has changed, and the one new field needs level 9.

## The simulation

It has 18 servers, 4 gateways and 240 units. Each unit has a client, a tenth of them up to ten times as busy as the rest. Half of the requests are writes, and every read is checked.
Each fault lasts a second, and is played on five servers. Virtual time has no shortage of processors, so these figures show round trips and waits alone. Commit 5fe9d685 has it as `TestMeasure`, and 143be97f its last form.

| machines | round trip in ms: between servers; with a manager | hiccups |
| --- | --- | --- |
| Quiet | 0.3; 0.3 | None, or each node once a second, with a heavy tail from 4 to 70 ms. One in eight has five times as many. |
| Near | 4; 6 | Twice as often, and up to 200 ms for that one in eight |
| Busy | 5; 10 | None, or as near ones |
| Far | 8; 20 | As quiet ones |
| All robbed | 5; 10 | As near ones, but up to 200 ms for every node |

The cells have the longest wait of any unit on the victim in ms, as the median of the five, and then the requests to the leader for each partner. With hiccups, those include the hiccups' own requests.

| machines | just before | paused: before | now | killed: before | now | a rack paused: before | now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Quiet | 2 | 18; 1.0 | 19; 1.0 | 16; 1.3 | 17; 1.2 | 21; 1.0 | 21; 1.0 |
| Busy, no hiccups | 41 | 389; 3.8 | 168; 1.0 | 141; 3.1 | 132; 2.4 | 218; 2.9 | 189; 1.0 |
| Near | 90 to 200 | 192; 3.0 | **221**; 2.3 | | 132; 3.2 | 260; 2.3 | 248; 1.5 |
| Busy | 105 to 215 | 410; 6.1 | 185; 1.9 | | 203; 3.3 | 462; 4.2 | 230; 1.5 |
| Far | 80 to 135 | 555; 6.3 | 311; 1.3 | 269; 3.6 | 261; 3.1 | 417; 3.7 | 343; 1.2 |
| All robbed | 185 to 245 | 456; 7.7 | 236; 3.3 | 267; 6.0 | 197; 3.8 | 523; 5.0 | 324; 1.8 |

"Now" is before the last two rules, and before the probers waited for a mute server too. No write went to one disk.

### What each step gains

They were added in this order. The figures are for a pause on busy machines with no hiccups.

| step | ms | requests for each partner |
| --- | --- | --- |
| Before | 389 | 3.8 |
| The race that waits, one decision for a silence, and the test of ports | 193 | 2.0 |
| The early request, the early confirmation, and no probers meanwhile | 171 | 1.0 |
| The memory of each server's hiccups, and a wait that grows with the race | 168 | 1.0 |

The last two rules were each timed alone, among 32 servers and 6 gateways on busy machines, in two to four schedules.

| | before | with it |
| --- | --- | --- |
| The early ping: a server cut from all gateways | 230, 249, 184, 225 | 136, 122, 199, 198 |
| Its cost: the fleet's searches for detours | 1,471 to 1,497 | 1,363 to 1,483 |
| The port that refuses: a killed server | 197, 215 | 140, 127 |
| The same with no hiccups | 136, 140 | 119, 124 |

### Wrong drops

These are the copies dropped in 28 s with no fault.

| machines | before | with no memory of hiccups | now |
| --- | --- | --- | --- |
| Quiet, with hiccups | 2,953 | | 3,053 |
| Round trips of 2.6 and 4.6 ms, and all robbed | 1,463 | 1,543 | 1,184 |
| Near | 311 | | 143 |
| Busy, with hiccups of up to 70 ms | 0 | 0 | 0 |
| Busy | 75 | | **100** |
| All robbed | 290 | 1,158 | **642** |

**Where the old race was nearly always lost, wrong drops are more common.** A silence of 120 to 250 ms used to be sat out, and that is the time that a pause has gained.
The 48 real machines logged 109 and 94 entries with drops, against 58 and 60, in runs with the same faults. Those count the real faults' drops too, most of which used to wait for probers and go under another name. We did not tell the two apart.

On noisier hosts, with managers of two cores, 9b844cb3 took turns with dae66154 on those machines. A pause cost the median volume 217 ms against 258, and a kill 173 against 193, but a kill's 90th percentile was 474 against 311.
**It logged 1,118 and 1,177 entries with drops, against 193 and 232.** Three to five machines of thirty had most of them, and the worst had found itself slow. Its partners dropped it one by one, about once a second, and it rejoined in between.
The log does not say for which cause. We suspect [the race of large bodies](racing-a-deputy.md), which dae66154 lacks for two copies, and which the old test of ports had mostly prevented among busy machines. The leader grants that with no wait, and remembers nothing of it.
A simulated server with a narrow port and constant hiccups loses each copy 3 to 14 times in 4 s. In three runs, 39 to 48% of its partners' requests came from that race, and the rest from missed pings. The old code was not run on that story.
Some volumes waited 2 s at two pauses. Every unit of the first victim had been failed over after 0.9 s, the last ones onto those same slow machines. The rest of those waits was not traced.

## Tried, and wrong guesses

- **No probers at all beside an open request** put the verdict off for good where an operator had asked for a second's patience. The quick drop then ended the only wait that would have called them. A test of idle partners showed it in one schedule of four.
- **A pause of half a millisecond before a primary's isolation** made a story of three copies pass, which had failed in one schedule of 25. An independent check (a model) found that it hid a real fault. The story is as it was, and the fault is among the known issues.
- **We expected to merge a pair's requests.** They were [merged already](where-a-pauses-time-goes.md): 1dade88c sent 3 to 8 for each partner, where dae66154 had sent about 15. The cost was in their being refused.
- **Deferred drops for busy units** would move the point of no return from the leader's decision to the arrival of its answer, which is 20 ms later here. But a drop may be deferred only with no change in flight, and a unit that a client waits for has one. Not built.
- **A hard line at 10 ms** between prompt races, granted at once, and slow ones, which sat out a hiccup. With round trips of 7 to 13 ms some partner was always lucky, and a test of repeated hiccups failed in six schedules before we stopped its sweep. The wait now grows with the race.
- **Calling every server with a patience of over 40 ms busy** gave the fewest wrong drops: 111 on near machines. But slow disks on a quiet network would then have waited 80 to 250 ms for no reason.
- **One memory of hiccups for the whole fleet** was rejected on paper. Some machine is always robbed, so every pause would cost 250 ms before its decision.
- **Skipping the leader's ping of the deputy** looked free. The asker's test of ports holds for 80 ms with any deputy, though, so the one that it named might never have answered. It now pings that one beside its round.
- **An early confirmation gains less than its round trip.** The first entry then leaves before the last partners have asked, and those wait for a second.

## What stands in the way

**The length of a hiccup.** No evidence tells one from a pause until it ends. On busy machines the leader decides 120 ms after a pause began. A decision at 40 would drop copies for every hiccup of that length, as quiet machines do.

**Round trips in series.** These are a kill's on busy machines, which needs no patience. The times are estimated from a trace. A bare round trip takes 5 ms, or 10 with a manager, and 15 between two.

| step | round trips | ms | could it go? |
| --- | --- | --- | --- |
| A request meets the dead server, a dial is refused, and the partners are told | 1.5, and two ticks | 20 | |
| A partner's own dial is refused, twice | 2, and two ticks | 15 | One of them |
| It weighs the managers' receipts, and tests its ports | 1 with a manager | 12 | It is a guard. It could go with the request if the leader asked the other managers. |
| The request, and the leader's race | 1.5 with a manager | 15 | The race, for all but the first partner |
| The entry commits, often behind another | 1 to 2 between managers | 15 to 30 | With two entries in flight |
| The answer, and the round that [names a limit](receipts-at-the-managers.md), beside the opening of the log | 1.5 with a manager | 15 | The round is a guard. |
| The write goes to the deputy, and is answered | 2 | 10 | |
| The gateway's round, and its reply | 1 with a manager, and a half | 15 to 20 | As in any write |

That is about 120 ms, against 40 for the slowest request of a second with no fault. On the real machines a kill cost 169 to 193 ms before the rule for ports that refuse, and 168 to 221 with 1dade88c. A rack cost 218 to 250, against 223 to 281.

**Full cores.** Eight labs of 18 servers ran on four cores each of an AMD EPYC, at 14,000 requests a second, which filled them. Old and new took turns three times. A pause's median was 1,620, 1,520 and 760 ms before, and 1,780, 1,090 and 450 now.
That is within the noise. They logged 608, 476 and 631 entries with drops before, and 441, 538 and 633 now.

# The scheduler cut requests for a busy processor

## The problem

When a host took processors away, a build stalled for 8 to 10 s where b302a5a5 stalled for 1 to 2, with no fault.
`bench cuts --rows control --iops 6000` on two cores shows it. Switching off only the cutting of requests took that from 349 MiB/s to 451, against b302a5a5's 404.

A log of every piece showed why. A wait for a processor looks like a queue in a port, so some light client was always delayed, and about 85% of the bytes went in pieces of 32 KiB.
A path stopped cutting only after a large piece had crossed it quickly. But it now sent none, so it never found out. Any pause of 20 ms started that.
Hedges, races and probes were suspects too, but cutting explains the whole gap.

## What tells a processor from a port

Delay in the ports, in ms, at the 10th percentile and the median:

| | two starved cores | ports of 50 MiB/s |
| --- | --- | --- |
| Reads of 32 KiB | 0.4, 2.0 | 0.3, 2.3 |
| Large reads, for each MiB | 0.9, 4.2 | 10.4, 11.0 |

Short pieces cannot tell them apart. A slow port delays every large piece, and a processor only some.

## The rules

They are in `fair/speed.go`.

1. One quick large piece counts for 2 s, and for all of a sender's paths in both directions, except those that have themselves been slow. Only its data's first hop is judged.
2. A sender that cuts sends a piece of 512 KiB after every 8 MiB, as a trial.
3. A stall or a long queue suspends that knowledge until a large piece is next answered in time. It used to erase it.
4. A slow disk gets pieces of at least 256 KiB, which are [written once](../../design/overwrites-once.md), unless a stream is behind or pieces take over a second.
5. A connection that floods with reads does not make others yield to its few writes, or the reverse.

Each step is one run on two busy cores, as a share of b302a5a5's MiB/s at about the same time. Runs differ by about 10%.

| | saturated | beside two busy loops a core |
| --- | --- | --- |
| Before | 82–88% | 65% |
| Trials, with a memory of 0.5 s | 96% | |
| And 2 s, with rule 3 | about 106% | 55–59% |
| And one hop, both directions, and rule 4 | 106% | 89–95% |
| And pieces that are sized by the speed seen | 112% | 86–89% |
| And rule 5, which is within the noise | 104% | 86–136% |
| Never cutting | 107–112% | 112% |

In outline, with syncs of up to 0.8 s, a backup gets 29.5 MiB/s, where it got 8.6.

## Results

Three runs each, by turns, on a quiet AMD EPYC whose other cores ran other labs. The first four rows offer more than the cores can serve, so their stall is a backlog.

| MiB/s; longest stall, s | b302a5a5 | af9bec5d |
| --- | --- | --- |
| Two cores, 9,000 requests a second | 462, 480, 431; 7.0–7.9 | 504, 501, 455; 7.2–8.6 |
| Two cores, 5,000 | 503, 481, 397; 2.1–3.9 | 496, 478, 514; 1.1–2.0 |
| Two cores and four busy loops, which ended early in some runs | 177, 61, 59; 10.1–13.7 | 197, 59, 110; 10.3–11.9 |
| Eight cores and eight busy loops | 181, 185, 162; 9.6–10.5 | 162, 178, 180; **10.8–12.3** |
| Writes of 1 MiB on eight cores; p99, ms | 985–1,071; 70, 49, 45 | 1,184–1,238; 55, 59, 51 |

Goodput is level or better. The longest wait beside busy loops is about 10% longer, and large writes' p99 is still higher in two runs of three. A host that takes processors away was not repeated.

## What failed, and our wrong guesses

- **Pieces of 256 KiB are no evidence.** A port that is capped at 80 MiB/s lets one through in 0.5 ms.
- **Capped ports at first passed for quick, and streams were 0.4 to 0.8 s late.** That was an older bug. A read that is diverted to a secondary said that it had arrived at time zero, and its demand was not heard.
  One such answer spoiled the estimate of that server's clock, so queues were put on the wrong way of the trip.
- **Never cutting on quick ports** left streams 354 ms late at 160 to 320 MiB/s, and 803 on capped disks, in outline. The old trap had hidden that. Pausing between whole chunks cured it, and left the flood 28% of those ports.
- The kernel's time of arrival would leave out the receiver's wait, but not the sender's. Timers' lateness would call a capped port quick on any busy machine. Neither was built.

## What is left

A client whose requests are all under 512 KiB has no trials. On a starved machine it can still be cut, unless its gateway also has a client with larger ones.

## Dozens of senders

**This is fixed for a gateway's processors, and open for a server's.** A tester (a model) found it. With 36 `attach`es on two cores no large piece is ever quick, so each sender takes the others' queue for a narrow port.

The load was fio with 70% reads, for 20 s, on a lab with 4 servers and 2 gateways in memory. These are single runs on a busy AMD EPYC, whose stolen time was not recorded.

| | MiB/s | mean piece, KiB | longest wait, s |
| --- | --- | --- | --- |
| 4 `attach`es, 256 KiB to 4 MiB, two cores | 581 | 535 | 1.3 |
| 36 of them | 84 | 15 | 20.9 |
| 36, never under 128 KiB | 104 | 104 | 17.0 |
| 36, never under 256 KiB | 222 | 230 | 9.2 |
| 3 beside a plain client, 8 to 32 MiB, one core | 130 | 70 | 9.3 |
| The same, never under 256 KiB | 187 | 247 | 4.3 |

So a floor of 256 KiB helps, but on a narrow port it would bring back queues of seconds. It needs a sign that the processor is the cause, and at first we found none.

| sign | what became of it |
| --- | --- |
| The `attach`'s or its gateway's timers are late (`link.Node.Starved`) | Measured. One of them said so in 27 to 36% of heartbeats with 36, and in 6% with 3. |
| The machine's pressure on its processors | Not built. A busy machine with a narrow port would get the floor too. |
| A trial piece takes no longer than a small one | Not built. That also holds on a narrow port that many senders share. |
| The kernel's round trip is short, on the sender's link and on all of its gateway's | Not built, and the likeliest. Links read it only for pings of over 70 ms. |

The same tester saw requests of 8 to 32 MiB take 27 to 98 s. These runs did not show that. [Slow flushes](a-small-writer-starved-a-large-one.md), which are fixed, may have been its cause.

### The gateway says so, and pieces come with rests

We had looked for a sign that could not be wrong, because a floor is a disaster on a narrow port. The way out was a rule that a wrong sign harms little.

A gateway is short of processors if 10 of its governor's last 16 looks were over 1 ms late while it was at work (`procs/shortage.go`). It says so with each heartbeat, from level 9.
For 10 s an `attach` then keeps each path's window and rate, but sends what the path may carry in 200 ms as one piece, of at least 32 KiB, and rests after it (`fair/busy.go`).

The first prototypes ran on real processes, with two gateways on one core beside three busy loops. A 37th client read a film of 24 frames a second. These are single runs on a machine whose load was over 200.

| option | MiB/s | the film's frames a second |
| --- | --- | --- |
| Before | 219, 249 | 24, 24 |
| A floor of 512 KiB always, as a bound | 792 | Not played |
| Heavy clients' target is 200 ms while no light one is delayed | 359 | Not played. Among dozens, some client always passes for light and delayed. |
| That target always | 618, 784 | **5, 11** |
| **The old targets, with long pieces and rests** | 597, 686 | 24, 24 |
| That, and windows stay at 32 KiB for delays under 200 ms | 619 | 24 |
| Rests, and a target of 60 ms at servers with no delayed client | 526 | **9**. The film tells only the server that it reads, and the others' floods fill the gateway. |

That was too noisy for the rest, so the scheduler's outline got a gateway's processor: 600 MiB/s, less 32 KiB for each message. It shows the collapse. Cells are three seeds of 36 senders.

| in outline | MiB/s; the film's longest wait, ms | with a wait of 10 ms for each message |
| --- | --- | --- |
| Before | 48–58; 8,300 | 50–59; 8,300 |
| Every piece rests | 448–464; 552–4,972 | 419–428; 381–565 |
| **A light client's first piece does not** | 446–453; 267–308 | 419–425; 157–189 |
| That, and the gateway passes every client's need on to all | 388–414; 94–331 | 173–209; 130–192 |
| Pieces of at least 64 KiB | 453–456; 199–241 | 423–431; 225–265 |
| Of at least 128 KiB | 483–485; 142–348 | 445–448; 259–318. With narrow ports the film waited 7 s. |

The final code took three turns with its parent on a separate AMD EPYC. fio sent 256 KiB to 4 MiB at depth 12 for 12 s, 70% reads, to 4 servers and 2 gateways in memory. Other labs ran on other cores, and the host stole 0.5 to 19 s in a turn.

| | MiB/s: before | after | mean piece, KiB | the film's frames a second: before; after |
| --- | --- | --- | --- | --- |
| 36, with starved gateways | 156, 200, 155 | 273, 401, 572 | 14–23; 104–168 | 24, 24, 24; 24, **10**, 24 |
| 36, with everything on two cores | 41, 45, 35 | 74, 85, 124 | 7–9; 52–74 | 3, 2, 1; 3, 24, 7 |
| 5, likewise | 125, 221, 282 | 335, 406, 503 | 59–138; 439–575 | 24 in all, and a third to two thirds as late |

`TestDozensOfSendersGetMostOfWhatFourDoFromABusyGateway` shows the fix.

**What it costs.** If the gateway is busy and the servers' ports are narrow too, longer pieces make heavy clients yield more. In outline, four senders then got 40 MiB/s in place of 83 from ports of 25 MiB/s.
Behind ports of 4 MiB/s a film waited up to 0.7 s in place of 0.3. And a film now shares its gateway with a flood that works, so it fell behind in one real run of three.

**What is left.** The longest request still took 12 to 21 s, where it took 15 to 31. In outline the 36 get shares that differ up to eightfold, and their longest requests take 3 to 10 s. That fits a path which stays at 32 KiB for each rest, but was not traced.
With everything on two cores, the `attach`es take half of the processors themselves, and their own waits pass for a queue. A server that is short of processors says nothing: that needs a bit in `wire.Timed`, and would change plain gateways too.

| not built | why |
| --- | --- |
| The time from a body's first byte to its last, which no queue lengthens | Each hop would have to report it, and only large pieces show it, which a collapsed sender does not send. |
| The kernel's round trips | Delayed acknowledgements lengthen them on the way that carries only calls. |

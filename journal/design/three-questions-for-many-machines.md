# Three questions for many machines

One machine has no real round trips and no power to lose, and its nodes share one disk and 32 cores. That leaves three questions.

1. **Do [hedged reads](hedged-reads.md), [quick drops](three-copies-timed.md) and [the windows](overload.md) keep their gains, without false drops,** where a round trip takes milliseconds and each server has its own disk?
   Do real power losses cost three-copy volumes and snapshots nothing? About twenty machines can say, with b302a5a5 taking turns on them.
2. **Were [the fleet's waits of 93 s](fleet-on-separate-machines.md#the-whole-fleet) the queue that [one narrow port reproduces](client-segments.md), and are they gone?**
   That needs each client's socket recorded at both ends, and a load that steps past a gateway's limit. A few dozen machines can say.
3. **Do 400 servers and 120 gateways serve 900,000 IOPS from 9,000 clients,** with no hung connection, and with each fault's stall within 100 ms of the same run without it?
   Is the [isolated rack's regression](a-rack-at-full-size.md) only that of shared cores? This is run once, after the other two are answered.

**Hedges and windows keep their gains, and quick drops do not. Power losses lost nothing. No connection hung. The fleet serves 900,000 IOPS, but misses the stall's target:**
an isolated rack costs 2.2 s, and single gateways' clients fell up to 26 s behind with no fault.

## Method

The machines are virtual, on shared hosts; the one that we looked at had an AMD EPYC. Their speeds differ by up to a factor of 2. Their network is tunnelled through their own cores,
so a machine is about three times as busy as its node. Nodes had default settings, and TLS everywhere. One build's `bench load` drove both builds.
Each machine played its faults by a common clock, and noted its CPU, stolen time, pauses and `ss -ti` each second. Figures are longest waits in ms, from when a request was due.

Preparing found that `bench load` could make no volume outside a lab, since it named no writer. c0acc53a mends that.

## 1. Gains and power losses

c0acc53a ran on 18 machines, with 9 servers and 3 gateways. The load was 2,880 requests of 4 KiB a second, with the full check. The three columns took turns, three times.
Each cell has the reads, then the writes. Reads leave out those that overlap their client's own write.

| fault, for 3 s | b302a5a5 | two copies | three copies |
| --- | --- | --- | --- |
| None | 58, 61, 92; 65, 60, 89 | 38, 40, 30; 54, 84, 49 | 33, 64, 92; 59, 97, 110 |
| Paused | 327, 328, 330; 336, 326, 328 | 48, 38, 30; 323, 327, 340 | 33, 28, 70; 67, 74, **317** |
| Killed | 90, 61, 69; 81, 60, 68 | 48, 49, 46; 73, 65, 113 | 28, 29, 44; 67, 40, 92 |
| Isolated, but see the wrong guesses | 105, 164, 76; 120, 187, 84 | 26, 35, 45; 167, 160, 236 | 73, 44, 42; 80, 86, **221** |
| Cut from the gateways | 108, 128, 45; 98, 137, 52 | 66, 31, 58; 106, 34, 81 | 35, 56, 34; 74, 55, 43 |
| Stuttering | 128, 143, 112; 118, 135, 115 | 94, 48, 43; 125, 114, 142 | 111, 63, 36; **340**, 108, 115 |
| Sending at 4 Mbit/s | 335, 332, 99; 323, 338, 89 | 29, 74, **306**; 348, 353, 353 | 51, 30, 37; 52, 66, 70 |

- **Hedges hold.** The one read of 306 ms was not traced.
- **Quick drops are often false:** 12, 10 and 25 drops of servers with no fault, in 83 s. These machines pause for 20 to 70 ms. A real fault can then find a unit already short of a copy,
  which gave the 317 and the 221, and probably the 340. Once a server was falsely marked `down` for 2 s. Two copies had no false decision.
- **Windows hold.** With servers' ports of 100 Mbit/s and eight greedy clients, quiet ones waited 263, 302 and 307 ms, against 7,963, 5,736 and 7,957 in b302a5a5. The target is 150.
  The greedy ones got 65, 51 and 57 MiB/s, against 63, 56 and 57. b302a5a5 gave false verdicts in every run, and this build none.

**Power.** All servers lost it eight times: once while recovering, twice with one or two already off, once with the managers, and once with everything. The managers also lost it alone.
Three-copy volumes served 647,000 checked requests. A separate client with its own model wrote to volumes of two and three copies, and took 663 snapshots.
Each was of one instant, and unchanged when deleted or at the end. **Nothing was lost, and no operator was needed.** The 486 failed requests were all on connections that ended.
These machines keep direct writes through a loss, and we did not read each copy alone.

Just after all managers had restarted, `snapshot delete` twice said that a volume or snapshot did not exist, when it did. It first warned that no leader was in reach. That is not mended.

## 2. The long waits

7bb2ddb7 ran on 32 machines: 20 servers, 6 gateways and 450 clients, which is a twentieth of the fleet. One run each:

| load | build | served | longest | once sent | TCP back-offs in a row |
| --- | --- | --- | --- | --- | --- |
| 45,000 IOPS, the fleet's share | b302a5a5 | 44,200 | 215 | 213 | 0 |
| | now | 43,700 | 208 | 207 | 0 |
| 135,000 | b302a5a5 | 132,000 | 2,315 | 2,315 | 2 |
| | now | 126,600 | 7,149 | 1,257 | 0 |
| | now, without the cap on segments | 133,000 | 723 | 705 | 0 |
| 270,000, for 70 s | b302a5a5 | 257,600 | 48,164 | **8,460** | 4 |
| | now | 206,500 | 55,032 | **1,580** | 1 |
| 45,000, and three gateways' clients behind 168 Mbit/s with a queue of 256 KiB | b302a5a5 | 38,600 | 73,559 | **58,637** | 7 |
| | now | 44,500 | 45,400 | **2,913** | 2 |

The tunnels alone make b302a5a5's connections back off, at the gateway's end, and a short queue makes that last a minute. The cap ends both.
So that queue is the likely cause of the 93 s, but it is not proven: without a queue of ours, these hosts gave only 8 s.

**The cap has a cost where each packet takes CPU.** Gateways send 1.6 to 2 times the packets, the overloaded cluster served a fifth less, and the slowest gateway fell behind from 67,500 IOPS, where b302a5a5's did at 135,000.
A path that is too narrow still leaves a backlog.

## 3. The fleet

583 machines could not be had. 0eabe2fe ran on 383: **two servers of one rack on each of 200** machines of 5 cores, 120 gateways of 4, 3 managers of 8, and 60 of 3 for load.
Each of 9,000 clients had a volume of 8 MiB, with the [earlier load](separate-machines.md#iops-against-machines) and the light check. There was one run, and b302a5a5 had no turn.

In steps of 12 s it served 224,900, 449,400 and 901,600 IOPS, once the clients had connected. Through the faults, two copies served **899,900 for two minutes**.
In 147 million requests there was no error, hang or wrong answer, and every block was read back. In the faults' run the longest wait once sent was 3.8 s, and in the steps 7.0 s.

| two copies; faults of 4 s | the median load machine | the worst |
| --- | --- | --- |
| None, twice, after the faults | 346, 327 | **26,442** |
| Two servers cut from every gateway, while clients were still starting | 472 | 3,883 |
| A gateway cut from every server, as the last started | 457 | 16,209 |
| A server killed | 386 | 16,209 |
| A server paused | 671 | 16,209 |
| 100 servers cut from 30 gateways | 331 | 4,550 |
| **A rack of 20 isolated** | **2,250** | 6,585 |
| The leader killed | 309 | 6,037 |
| 6,000 links flapping | 338 | 18,506 |

- **The worst column is backlogs, which outlast the rows.** Each of the three worst load machines had a gateway that lost 0.8 to 1.2 cores to its host, with 5 to 11 MB queued towards its clients and round trips of 110 to 200 ms.
  That looks like the cap's cost above. No connection backed off more than twice.
- **The rack's stall is not only shared cores.** Its convictions came one batch after another, 1.0 to 2.7 s after the cut. In the four that we read, hiccups had raised the leader's patience to its most, 250 ms,
  and witnesses took 470 to 770 ms. In the twentieth, a rack of four cost 420. At this size the tunnels also delay a first packet to a peer that has been idle, and we did not separate that.
- **Servers with no injected fault were taken for slow.** There were four `slow` verdicts, and 73 approvals to write alone without a verdict, of which 17 came in the rack's isolation. Some servers lost over two cores to their hosts;
  we did not check that it was those. None was falsely marked `down`, no gateway was falsely fenced, and nothing moved.

**Three copies are not shown.** Making and filling their volumes took longer than we had allowed, and our timetable ended 59 of the 60 loads before their final check. The other passed.
Their logs show no error, and about 897,000 IOPS once all had started, with 600 to 960 ms on the median machine and 53 s on the worst.
The rack's isolation came while thousands of owners were being logged: its convictions took 4.6 s, and the median machine stalled for 5.2 s. There were over 1,000 quick drops.

## Wrong guesses

- **An isolated server's writes seemed to have regressed.** Our cut dropped only arrivals, and its two ends began apart, so the server was probably deaf at first, which earns 80 ms more.
  With each end dropping both ways, 99b19a9d took 93, 133, 121 and 179, and b302a5a5 154, 109, 118 and 85. That is too few to clear a small regression.
- **We allowed 45 s to make and fill 9,000 volumes.** It took 77 to 94, which cost the quiet windows before the faults. Faults should wait for the clients.

## What comes next

1. Find why a rack's convictions take over a second at this size, and convict a rack as one.
2. Keep large segments until a client's connection backs off, or try a larger cap.
3. Give quick drops a patience that follows the machines' own pauses, before three copies are offered.

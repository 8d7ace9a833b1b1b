# A rack at full size

**The problem.** With [three copies](three-copies-timed.md), losing a rack of 20 among 400 servers and 120 gateways stalled clients for over 2 s. Had two copies, the default, regressed too?

```sh
causeway bench cuts --racks 20 --servers 400 --gateways 120 --labs 1 --reuse --small --iops 4800 --units 84 --size 84MiB --trials 1 --scratch /dev/shm \
  --rows rack-killed,rack-isolated,many-to-many --logs logs
```

All 523 nodes shared 32 cores of a quiet AMD EPYC, and the builds took turns. Each was patched to count its messages, and to log its requests to the leader. Figures are longest stalls in ms.

| two copies | killed | isolated | 100 servers cut from 30 gateways | cores waited for the host, s |
| --- | --- | --- | --- | --- |
| b302a5a5 | 440, 374, 464 | 130, 123 | 27 | 1 to 7 |
| ab80a246 | 1,151 | 284 | 53 | 571 |
| With the bound below | 226, 187, 272 | **519**, 98, **205, 788** | | 2 to 9 |
| With that, and ten partners for each server in place of forty | | 112, 124 | | 3 to 15 |

The second row's host was busy, so it overstates what the bound gains alone. On that host b302a5a5 finished no row in 185 s. No healthy node was marked `down`.
The third row's first two labs took turns with b302a5a5. Its others took turns with the fourth row, and played the isolation first. The wide cut has too few trials to show anything.

## The time is CPU

In virtual time, with 100 servers, 20 gateways and a rack of 10, a kill cost 21 to 29 ms and an isolation 37 to 68, with two copies or three. So no rule waits by itself.
On real processes the lab uses 10 cores at rest, and 26 to 32 just after the fault. If that lasts half a second, sound servers become late too, and each remedy for lateness adds work.
The kill of 1,151 ms had, in 2.5 s, 41,000 bare connections, 10,000 calls for quorum reads, 4,700 calls to witnesses and 264 MiB of echoes.

## A bound on connections

A [killed server](killed-servers.md) is given up early if every node's connection to it is refused. For a rack that is 10,000 connections. Each node has 20 ms for all of its own, and one that runs out of time has everybody asked again.
b302a5a5 made 16,000 to 26,000, so this fault is old: only an isolated rack had been timed at this size.

Now the leader leaves several suspects to the witnesses if they would take over 1,000 connections. A rack then costs about 2,200 in all, with the witnesses' own.
The price is the witnesses' 50 ms of silence in place of 10, when two or more servers of a large fleet are in question at once. Other bounds were not tried.

## Wrong guesses

- **The patience for nodes behind a queue.** It does not explain the long stalls, which began after the convictions. But it is not cleared:
  the last of an isolated rack's came at 233 to 480 ms, and at 244 and 252 in b302a5a5.
- **The pace of idle units.** It begins at 256 units for a pair, and pairs here share a few.

## What is left

[The work of a lost rack](the-work-of-a-lost-rack.md) has what was done about this.

**An isolated rack has regressed, through [forty partners in place of ten](placing-by-bytes.md).** With ten, both trials matched b302a5a5.
The stalls of 284, 519 and 788 ms came at 0.8 to 1 s, in a second burst. There were 600 to 2,800 handshakes, against 200 to 430 with ten partners in either build.
Far more survivors each probe a dead partner, ask the leader, and dial the keepers of their receipts. Which of those costs most was not measured, and separate machines would share the work.

Forty stay, since they spread a rebuild. Next, let idle units go on alone on the log's verdict, spread over time and without a probe.

**Three copies still miss by far, and the bound does not help them.** With volumes of 12 MiB, a kill took 1,082 ms without it and 1,789 with it, and an isolation 3,639.
Nearly all convictions came within 0.4 s, but the cores stayed full for seconds. In the first of those trials the leader refused 327 of 408 quick drops, only 42 of them because the asker was not prompt.
Each trial sent 500 to 700 MiB of races, 12,000 to 37,000 calls for quorum reads and 6,000 to 63,000 hints. In the isolation there were 21 convictions, and one approval to write alone.
Next, give races, hints and quorum reads a budget for the fleet, and time each apart.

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
| With the bound below | 226, 187 | **519**, 98 | | 2 to 3 |

The second row's host was busy, so it overstates what the bound gains alone. On that host b302a5a5 finished no row in 185 s. No healthy node was called `down`.

## The time is CPU

In virtual time, with 100 servers, 20 gateways and a rack of 10, a kill cost 21 to 29 ms and an isolation 37 to 68, with two copies or three. So no rule waits by itself.
On real processes the lab uses 10 cores at rest, and 26 to 32 just after the fault. If that lasts half a second, sound servers become late too, and each remedy for lateness adds work.
The kill of 1,151 ms had, in 2.5 s, 41,000 bare connections, 10,000 calls for quorum reads, 4,700 calls to witnesses and 264 MiB of echoes.
With three copies a kill took 1,082 ms, and also had 497 MiB of races. The leader refused 285 quick drops for its brake, and 42 for askers that were not prompt, out of 408.

## A bound on connections

A [killed server](killed-servers.md) is given up early if every node's connection to it is refused. For a rack that is 10,000 connections. Each node has 20 ms for all of its own, and one that runs out of time has everybody asked again.
b302a5a5 made 16,000 to 26,000, so this fault is old: only an isolated rack had been timed at this size.

Now the leader leaves several suspects to the witnesses if they would take over 1,000 connections. A rack then costs about 2,200 in all, with the witnesses' own.
The price is the witnesses' 50 ms of silence in place of 10, when two or more servers of a large fleet are in question at once. Other bounds were not tried.

## Wrong guesses

- **The patience for nodes behind a queue.** An isolated rack's convictions came at 101 to 262 ms, and at 93 to 252 in b302a5a5.
- **The pace of idle units.** It begins at 256 units for a pair, and pairs here share a few.

## What is left

**An isolated rack has a second burst that b302a5a5 lacks.** The stalls of 284 and 519 ms came at 0.8 and 0.9 s, long after the convictions.
In the latter, 458 requests to write alone were granted, against about 100, and there were 1,628 handshakes, against 202 and 372.
The likely cause is [forty partners in place of ten](placing-by-bytes.md): far more survivors each search for a dead partner, ask the leader, and dial the keepers of their receipts. It is not proven, and separate machines would share that work.

Next, run it with ten partners. If that is the cause, let idle units go on alone on the log's verdict, spread over time and without a probe.
For three copies, an asker that is not prompt should not count towards the brake, and races need a budget for the fleet.

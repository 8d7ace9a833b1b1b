# Separate machines: what the lab could not show

**The problem.** In the lab, every node shares one kernel, one clock and one page cache, and 32 cores cap the
load. So it cannot lose power, and it cannot show a fleet that is both wide and busy. We ran the node commands
on virtual machines, in steps of 32, 119, 293 and 583. [Performance](figures-up-to-b302a5a5.md#separate-machines)
has the figures. This page has what broke.

## The load

`causeway bench load` creates the volumes that it writes to. The checker needs volumes that start as zeros and
have no other writer, and a benchmark that took volume names could be pointed at someone's masters. Each load
machine checks its own volumes, so nothing is shipped or merged but counts. Percentiles do not add up across
machines, so each second carries its histogram, and steps start on the clock's second.

## Power loss found nothing

The power losses and the replaced machines passed at the first try. One figure looked wrong: after everything
lost power, the nodes had joined within 2 s of their start, but I/O came back 7 s later. The clients had filled
their depth, so they sent nothing that a restarted gateway could reset, and learnt of the loss at 15 s, which is
Go's keep-alive. With the gateways left up, I/O came back within a second of the servers' start.

## A healthy server marked down every two seconds

With 80 servers at 180,000 IOPS and no fault, the managers marked ten servers down in 41 s, and p99.9 was
500 ms. Each was silent for 0.4 to 0.8 s.

- *First guess: the virtual machines pause.* A separate process on every machine watched its own clock and a
  neighbour's datagrams for 50 s. It saw no gap over 0.2 s, while more servers were marked down.
- *Second guess: a blocked system call,* such as a log write behind an fsync. Sampling the threads whenever a
  server's health port went quiet showed one thread running, and none waiting for the disk.
- The profile of a victim, less that of another server, showed 0.45 s of TLS handshakes, and buffers being cleared.

A hiccup of 30 ms makes every peer race relays to the server. Those handshakes became runnable all at once, on a
node that was keeping to one processor, and each took a 260 KiB read buffer that was never given back if the
dialler had left. The readers that would have ended the races queued behind them, so more races began. The
20-server run had not shown it, but it had a quarter of the gateways and predated the single processor.

Now the accept loop yields after each connection and drops those that are already reset, and handshakes read
without the buffer (e3d1ad1). Races were made to try fewer relays at the same time (7191ef6), and we did not
measure the two apart. With both, the same load on 80 servers marked none down in two minutes and its p99.9 was
111 ms. That rerun had a core more on each machine; 200 servers on the old size marked none down at peak either,
and two while the volumes were being filled.

## A gateway that waited for its fence

Cut from 200 servers, a gateway made nine detours and then nearly none for eight seconds. It may guess at 64
relays in a burst, its first guesses are the target's rack mates, and they were cut too. Its clients got nothing until the
fence, 2.7 s later. With six servers the budget never runs out.

A larger budget would mean 800 handshakes to mend one gateway, and is what starves a slow fleet. Instead, a
gateway with more than 32 links in trouble hands a request to another gateway after 60 ms, as a fenced one
does. In the simulation, with 120 servers, four runs without that rule stalled 63 to 562 ms, and fifteen with it
54 to 89 ms.

That moved the problem. In the full fleet the cut gateway's clients kept going, but all 7,500 IOPS went to the next
gateway in the list, which could not carry twice its load. Both gateways' busiest clients fell 15 s behind. The lab's
gateways have that much to spare, and the two rehearsals had shown the backlog, which we put down to slow hosts. Now volumes
are dealt among eight gateways (9d90cfd). At 293 machines and the same load on each gateway, the cut one's clients
stalled 370 ms, which is what those machines did with no fault.

## Wrong guesses about the machines

- At 293 machines some clients fell ever further behind. We blamed their depth of 16, but 64 did not cure it.
  The worst were on gateways whose host took most of a core from them, and whose TCP timed out thousands of times.
- We hoped that larger machines would lose less time to their hosts. At 119 they lost as much, and at 583 a fifth as
  much, so it seems to depend more on the hosts that a run is given.
- A gateway was fenced just after a many-to-many cut had been healed, which looked like a verdict on a stale
  pattern. The network's own monitor listed exactly those eight pairs as still dead. In the same run it listed two
  servers with broken links that we had not asked for, and the first four `link` verdicts named those two.
- The first 293-machine run's figures for 6 of its 30 load machines were lost with the machines, so it is not in the table.
- With 1-core servers and large requests, one client at a time stalled for 0.9 s, five times in 150 s, at no
  particular event. A retransmission on its NBD connection, which has no detour, would fit. We did not prove it.

## Again, on later code

The journal had become asynchronous, and small overwrites waited in memory. So we cut the power again, at `eda53fc` and `56209a6`: 18 losses of
all servers at once, in 6.6 million checked requests, and nothing was lost. Two checks showed that the test could have failed. The counter of the
journal's eventfd rose by some 700 a second on the servers that we looked at, up to the moment of a loss. And a build without `fdatasync` lost every unit at its first.
These machines keep direct writes through a loss, so only the simulated disk tests that a record is flushed before it is acknowledged.

This time every machine ran a probe of its own pauses, its neighbours' datagrams, its node's health port and its NBD sockets.

- **The stalls of 0.9 s were TCP timeouts on the client's connection.** In the two that we examined, three connections between one load machine and
  one gateway were backing off at both ends, while other traffic between them passed. A plain NBD connection has no detour.
- **The stalls of 2 to 6 s did not come back** in two runs on 119 machines, so their cause is still unknown. Nor was a running server marked down.
  The first run, at `a596bef`, lost the figures of 2 of its 12 load machines; the other ten had a p99.9 of 105 ms and a worst stall of 410 ms.
- *Wrong guess: stalls of 100 to 200 ms with no fault are a server's disk.* They hit most load machines at once, with no detour and no pause. For the
  second run each server's probe also synced a block every 30 ms. None took 60 ms, though 36 seconds of 115 still had a stall over 100 ms.
- **After everything restarted, one gateway had most of the clients.** `bench load` takes the first gateway that accepts, and stays. That one sent
  twice its former packets and another a tenth, and some clients fell 23 s behind. Nothing moves a plain NBD client to an idler gateway.

## After store format 2, catalogs and owners

These had met power loss only in the simulation. We deployed `dfbefa1` on 13 one-core machines (3 managers, 6 servers in 3 racks, 2 gateways and
2 workstations), upgraded it to `82554ea`, and made the last run at `847dfc7`. `bench load --mix hostile --check full` sent 366,000 requests at 560 a second.
A separate NBD client logged 214,000 more against its own model of each block, half of them through `attach`, while `status` was sampled every second.
**No acknowledged write was lost, and no answer was wrong.** As before, these machines keep direct writes through a loss. Each row was run once.

| test | result |
| --- | --- |
| The changelog's upgrade, with 960 MiB written. All servers lost power three times in their first 7 s, on disks slowed to 60 operations a second. | Every byte read back. Writes were served 13 s after the stop began, copies and losses included, and within a second of the last start. On the two servers that we examined, one loss came before `boots` was rewritten, and one left a `catalog.tmp`. |
| Power loss under load: one server 6 times, a rack 4, all servers 9, everything 5. Some came during recovery, and the last 8 on disks slowed to 600 operations a second. | No operator was needed. The only failed requests were on connections to gateways that lost power. `attach` failed none, and went on 3 to 5 s after everything had started. |
| A rival workstation tried two owned volumes 217 times during those losses. | It always got a read-only export, and `EPERM`. |
| An owner lost power while cut from its gateway, so its connections stayed open in silence. | The rival stayed read-only. The owner could write after 2.0 s, by plain NBD or a fresh `attach`, and at once through an `attach` that still had its writer file. |
| Everything lost power, and one server was destroyed. | `status` named only `node disk-lost`, for 76 of 228 units. It counted 8 in each of the logging client's volumes, and exactly those gave `EIO`. The command released them in about a second, and the rebuild took 6 s. `unavailable` fell to 4 at once, and to 0 after 6 s. |
| Only the other managers could reach the leader, for 75 s. Meanwhile a server lost power. | The leader stayed. `status`, a new volume, a new owner and the rebuild of 98 units all worked, and the longest stall was 0.37 s. |
| One disk was capped at 10 operations and 1 MiB a second, with `rebuild-after` at 45 s. | No request failed, but see below. |

- **A crawling disk halved throughput for 30 s before anything went round it.** It kept finishing syncs, so it was not hung. Requests took up to 3.5 s, and
  `bench load` fell 30 s behind. `status` counted up to 6 units as unavailable, but blamed no server. Then it stalled, its partners went on alone, and the backlog
  cleared in 5 s. We did not change this.
- **The same disk then went in and out of `disk-hung`,** for 2 to 24 s at a time. Each finished sync restarts the wait for `rebuild-after`, so its stale copies were rebuilt on time
  or waited for their cooldown, as `status` said, but 39 idle units kept their current copies there. When they were read, the server was marked down for 2 s; we did not find out why.
  `node drain` moved the last 21 in 2 s. The runbook now says to drain such a disk. A wait that decays instead of restarting would do it unasked; we did not try one, since those copies were whole.
- **`volume show` counted 8 unavailable units, and listed all of them as `ok`.** It and `placement` now mark them (847dfc7).
- **Our own client hung for good when its gateway lost power.** All its requests had been received, so it sent nothing that could draw a reset, and it had no TCP keep-alive.
  It stayed the owner, and could write when it was started again. The deployment guide now warns of this.

## The runs in full

The machines are virtual, with AMD EPYC cores on shared hosts. Their speeds differ by up to a factor of 2, and vary
between runs. Their network is tunnelled through their own cores: a round trip takes 1 to 2 ms, packets of up to
60,000 bytes pass whole, and some are lost. The data fits in memory, and an fsync takes under a millisecond. Each row is
one run. Nodes ran as in the [deployment guide](../../docs/deployment.md), without systemd, with default settings and TLS everywhere.

`causeway bench load` makes the load from any host with an operator's credential. It creates and fills volumes of its
own, counts latency from when each request was due, reads every block back and checks the history. Its JSON has a
histogram for each second, which we added up over the load machines.

### IOPS against machines

Each load machine drove 150 clients through two gateways, each client on its own volume: 4 KiB, 70% reads, zipf 0.99
over the blocks, and the busiest client at three times the mean rate.

```sh
causeway bench load --gateways G1:10809,G2:10809 --credential edit1.pem --prefix host1 --begin TIME --json \
  --volumes 150 --size 8MiB --unit-size 4MiB --client-skew 0.3 --depth 64 --rate 50,100 --duration 8s,150s --check light
```

| machines | servers + gateways + load | clients | offered | served | p50 ms | p99.9 ms, before the faults | p99.9 ms, with them | errors | commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 32 | 20 + 6 + 3 | 450 | 45,000 | 45,050 | 5.6 | 86 | no faults | 0 | e1bd3ee |
| 119 | 80 + 24 + 12 | 1,800 | 180,000 | 179,931 | 10.0 | 74 | 94 | 0 | 56209a6 |
| 293 | 200 + 60 + 30 | 4,500 | 450,000 | 450,027 | 5.1 | 122 | 136 | 0 | 9d90cfd |
| 583 | 400 + 120 + 60 | 9,000 | 900,000 | 899,875 | 4.3 | 302 | 881 | 0 | f355ee5 |

Each has three managers besides. Servers had 3 cores, gateways 4 and load machines 3 or 4. The first row is only 6 s
long, with 2-core servers, depth 16 and equal clients; offered twice as much, it served 89,816 with a p99.9 of 116 ms. We did not look
for the ceiling of the others. An earlier run on 293 smaller machines (2-core servers, 3-core gateways, depth 16) did fall short:
clients of its slowest gateways ended up to a minute behind.

In the largest run, 9,000 volumes were created in 17 s and the clients connected in 0.2 s. At peak a server used 0.38
cores and 65 MiB, a gateway 0.53 cores and 67 MiB, and a manager under 0.1 cores, without the tunnels.

### Faults at peak

Each cut lasted 7 to 10 s. A cell gives the longest stall in ms from one fault's start to the next one's, first of all
clients, then of the median load machine. The first row shows how much these machines stall without any fault.

| fault | verdict | 119 machines, 56209a6 | 293, 9d90cfd | 583, f355ee5 |
| --- | --- | --- | --- | --- |
| none | | 249, 94 | 479, 354 | 2,351, 668 |
| one server from one gateway | `link` | 174, 86 | 309, 266 | 1,144, 507 |
| one server from every gateway | `server` | 349, 320 | 2,826, 476 | 1,214, 514 |
| one gateway from every server | `gateway` | 212, 69 | 690, 348 | **14,935**, 554 |
| a rack from a quarter of the gateways (at 119: two racks from a third) | `ambiguous` | 369, 240 | 1,207, 327 | 5,219, 668 |
| the leader killed | none | 268, 88 | 326, 296 | 6,397, 424 |

- Every cut got the verdict shown, and no unit moved. At 119 and 583 a new leader took office in 0.6 s.
- **The stalls miss the 100 ms goal**, even with no fault. At 119, the 249 ms and some of the rack's cut came with 0.2 s of silence between a load machine
  and its gateway, which a separate probe saw. That probe saw no machine, node or disk pause for 60 ms, and does not explain the rest.
- The 14.9 s is a backlog: at f355ee5 a cut gateway handed all its load to one neighbour, which could not carry both.
  Its last seconds are left out of the next row. The load is now shared among eight, and at 293 machines the cut
  gateway's clients stalled 370 ms at most. **That fix has not been run at 583.**
- Each of the other stalls over 2 s hit a single load machine. We did not find their cause. Shorter ones of that kind were
  [TCP timeouts on the clients' own connections](separate-machines.md#again-on-later-code).
- **Servers that were running were marked down** for 2 to 3 s: seven at 583, one at 293 and none at 119. That cost 456
  and 42 MiB of resyncs. A separate probe was watching at two of the seven, and saw the network go silent for 0.25 s.
- The tunnels broke some links by themselves, or restored them late. That brought up to nine more `link` verdicts in a
  run, though none in this one at 119. We could confirm four of them from the network's own monitor.

### Power loss, replaced machines and clocks

The first runs had 32 machines: 3 managers, 20 servers in 5 racks, 6 gateways and 3 for load. Their 96 clients sent overlapping
reads, writes, zeroings and trims, and each of 12 shared volumes was written through three gateways. A power loss drops
whatever was not synced, but keeps direct writes, so it does not test the journal's own flush. **No acknowledged write was lost, no answer was wrong, and no operator was needed.**

```sh
causeway bench load --gateways ALL --credential edit1.pem --prefix host1 --json --check full \
  --volumes 20 --shared 4 --size 16MiB --unit-size 2MiB --mix hostile --depth 8 --rate 60 --duration 390s
```

| fault, in one run of 2.2 million requests at e1bd3ee | longest stall, ms | requests failed |
| --- | --- | --- |
| cut: one link, a server, a gateway | 133, 80, 93 | 0 |
| cut: a rack from half of the gateways | 568 | 0 |
| a server's outgoing packets lost | 361 | 0 |
| power loss: a server, with resets and in silence | 340, 344 | 0 |
| power loss: a rack, in silence | 377 | 0 |
| power loss: all managers, for 8 s | 223 | 0 |
| power loss: a gateway | 661 | 153 |
| power loss: everything, for 7 s | 15,479 | 864 |
| a server replaced by an empty machine | 384 | 0 |
| a manager replaced by an empty machine | 197 | 0 |

The requests that failed were on connections to gateways that lost power; none got EIO. After the loss of everything the
nodes were back within 2 s of their start, but the clients took 15 s to notice that their connections were dead.

| further run | requests | longest stall | failed | commit |
| --- | --- | --- | --- | --- |
| All servers lose power five times, once with the managers and a server already down, once while recovering | 1.0 million | 6.7 s | 0 | e1bd3ee |
| Wall clocks jump by 5 minutes to 3 hours, both ways, on every manager, server and gateway, also during a cut, power losses and a leader's death | 0.6 million | 2.5 s | 0 | 216e063 with e3d1ad1's change |
| A server, a rack, the managers, all servers four times (once while recovering) and everything lose power; a server is replaced | 3.9 million | 15.4 s | 972, on gateways that lost power | eda53fc |
| All servers lose power eight times in 73 s | 1.4 million | 2.9 s | 0 | eda53fc |
| All servers lose power four times, once while recovering and once with a server already down; then everything | 1.4 million | 22.7 s | 972, on those gateways | 56209a6 |

The last three had 20 machines, with 10 servers and 4 gateways. They offered 14,400 requests a second, half as above and half of 4 KiB, so that
servers held small overwrites in memory and wrote their journals asynchronously. The 22.7 s is a backlog: most clients reconnected to one gateway,
which could not carry them. A build without `fdatasync` failed the check at its first power loss.

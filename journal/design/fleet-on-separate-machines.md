# Detours and failover on separate machines

**The problem.** Sealed detours and the fast failover were built and timed on one machine, where a round trip takes 0.1 ms and a packet costs almost nothing.
An early prototype had marked 3 to 12 healthy servers down in each run on separate machines, so we expected false verdicts above all.
[Performance](figures-up-to-b302a5a5.md#separate-machines) has the final figures. [Earlier runs](separate-machines.md) describe the machines and the load.

## Method

Each virtual machine ran one node, with default settings and TLS everywhere. A round trip took 2 to 5 ms. The network is tunnelled through the machines' own cores, so
a gateway that used 0.3 cores kept its machine 1.1 cores busy. Each machine dropped packets with nftables at set times on a common clock, at both ends of a link.
It also noted its own pauses, CPU time, stolen time, TCP segments and dials, once a second. Those notes explained most of what follows, and the nodes' logs the rest.

## We expected false verdicts, and found none

The first run, of `eb3fe03` on 61 machines, gave each fault its verdict and blamed nobody else. So did 200 servers and 60 gateways, and so did two runs that we overloaded by mistake:

- With video at 8,600 requests a second, one gateway's machine could not carry its share, and its clients ended 40 s behind.
- At 180,000 IOPS the 2-core gateways of the larger cluster were 1.5 to 1.8 cores busy. Single ones fell up to 17 s behind, with or without a fault.

Neither gave an error or a needless degraded write. We then ran the larger cluster at 80,000 IOPS.

The one false verdict was a server throttled to 16 Mbit/s, which was marked down for 3 s before it was called slow. The lab had shown that too, and
[it was mended](slow-servers.md) before the next run.

## A hiccup fed itself

With no fault, one server's machine paused for about 45 ms, and then every client stalled for up to 840 ms. That happened three times in two minutes.

About 100 peers searched for the server at once, with 25 to 40 probes each, and 700 nodes a second dialled it. Each probe was padded to 9 KiB, to prove that its route carries large packets.
That made 27 MB at one small machine, which stayed silent for 700 ms. On one machine, where a packet is a memory copy, we had not noticed it. The first cut of a storm did the same to the relays.

Now a probe is padded only when the link has shown partial delivery, a relay passes at most three probes to a node that owes it an echo, and an echo can say that its sender is only behind.
A dead server's failover also comes before the canvass for a lone route. These went in together, so the table does not separate them.

| longest stall, ms: 200 servers, 60 gateways, 4,500 clients, 80,000 IOPS, one run each | `7037167` | `5310cad` |
| --- | --- | --- |
| No fault | 67 | 105 |
| A server cut from every gateway | 101 | 102 |
| A gateway cut from every server | 169 | 160 |
| 50 servers cut from 15 gateways | 213 | 130 |
| A server isolated | 228 | 104 |
| A server killed | 206 | 98 |
| A rack of 20 isolated | 539 | 331 |
| 5,900 links flapping | 808 | 459, but see below |

**One gateway's clients stalled for 11 s in the second run,** from 6 s before the storm until its end. That gateway's host took 0.5 to 1.1 of its two cores for 15 s, and its machine paused 14 times.
The gateway logged no silent link as this began, and most of its requests were served on time. TCP backing off on the clients' own connections would fit. We did not prove it.
No verdict covers a slow gateway, and a plain NBD client cannot leave one.

## Power loss, and slow parts

At `dedf458`, 61 machines served 7,700 overlapping requests a second, on owned and shared volumes, with the full check of the history.
Power was cut to one server twice, to all servers twice (once with one already down), to all managers, and to everything.
**No acknowledged write was lost, no answer was wrong, and no operator was needed.** Clients waited 4.2 and 4.5 s for servers that were off for 3 s, and 11 s when everything was off for 6 s.
The machines keep direct writes through a loss, so only the simulated disk tests the journal's flush.

| slow part, one run each | commit | longest stall, ms |
| --- | --- | --- |
| A disk held to 50 operations a second | `dedf458` | 243 |
| A server's port held to 16 Mbit/s | `dedf458` | 2,256 |
| The same with video, where a run with no fault stalled for up to 400 | `d4975d5` | 478 |
| The port held to 80 Mbit/s, just under its load | `d4975d5` | **6,716** |

The last was dropped only after 7 s. We believe that the servers that it was compared with failed their own trial, which then cost them 20 times the work of the suspect's.
The trial was changed, but this case was not run again on these machines.

In the final runs, a server whose disk was capped was once silent for 270 ms, and was marked down for 2 s. The last release did the same in its turn.
The cap also held the disk of the server's program and log. We did not find out whether the process was waiting for one of those.

## The whole fleet

We ran 400 servers and 120 gateways once, and it was far worse than 200 and 60 at a tenth of the load: the median load machine stalled for 2.7 s before any fault, and the worst for 93 s.
The verdicts were right, and as prompt as in the small cluster: a killed server was given up after 150 ms, and a rack of 20 after 170 to 210.

- The gateways' own histograms counted 40 requests over 1 s, and none over 5 s. The clients counted 6 million over 1 s. So the wait was in the client's queue, or on its connection, which has no detour.
- A gateway's machine was 2.2 of 5 cores busy, of which the gateway took 0.7. It sent 85,000 segments a second, the tunnels' included.
- The best load machine's two gateways retransmitted 17 and 52 segments a second. Those of the worst two retransmitted 190 to 265, and one of each pair lost half a core to its host.

That points at the tunnels, but does not clear the gateway: a request that it has not read yet is in no histogram. We had no second run in which to tell the two apart, or to time the last release beside it.
An older release had done better at this size (14.9 s), on other hosts. The next run should record each NBD socket's queues and back-off at both ends, and step up the load.

Our own mistake cost 3 of the 60 load machines: they were started at a set time, before the servers had joined, and `bench load` does not wait for that.

## Wrong guesses

- We took the larger cluster's first stalls of 4 to 17 s for a fault of scale. Each was one load machine, and the worst were behind the busiest gateways.
- Servers retransmitted 50 to 110 segments a second with no fault, which we blamed on our short retransmission time-out. That is only set after loss has been seen.
  The count includes the tunnels' own connections, and we did not split it.

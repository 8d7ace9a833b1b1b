# Separate machines: what the lab could not show

**The problem.** In the lab, every node shares one kernel, one clock and one page cache, and 32 cores cap the
load. So it cannot lose power, and it cannot show a fleet that is both wide and busy. We ran the node commands
on virtual machines, in steps of 32, 119, 293 and 583. [Performance](../docs/performance.md#separate-machines)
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

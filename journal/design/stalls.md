# The stall table: how it is measured, and what it found

The figures are in [docs/performance.md](../../docs/performance.md#stalls).

## Measuring

- **A new lab for each trial.** A cut leaves traces: swapped roles, a ten-minute cooldown, a remembered
  relay. Later trials in one lab would be easier than the first, and the `server` row could move its units only once.
- **Labs side by side, each pinned to four cores.** One at a time, 340 trials take over two hours. The price is that
  twelve nodes and their clients compete for four hardware threads, which real nodes do not. We kept it, because
  it is the harder test: nearly all that follows was invisible in virtual time and on idle cores.
- **Throughput** was first judged against the offered rate. Unrelated rows all showed 94%: one seed's
  arrivals had fallen short of their mean. It is now judged against the requests that fell due.
- **The disk.** In one run, all eight labs stalled for about 4 s in their first trials, just after a build. We
  suspected the shared disk and could not show it. Each trial now syncs a file of its own, and reports the slowest sync.

## What it found

The first table (74a0bc3) had no errors, but most rows that cut several links missed their goal.

**Relay searches slowed each other.** A many-to-many cut took 50 ms in virtual time, and 159 ms on busy
cores. So we logged where each detour's time went. Eight links had each started eight to ten attempts, of two
handshakes each, and the attempt that won took 30 to 70 ms instead of about 5.

| change | attempts a link | `many-to-many`, median | worst | `large-packets`, worst |
| --- | --- | --- | --- | --- |
| none (66953c5) | 8 to 10 | 130 ms | 159 ms | 283 ms |
| an attempt that is getting on holds new ones back | 2 to 8 | no better | | |
| and doubtful relays go last (7191ef6) | 1 to 4 | 102 ms | 167 ms | 136 ms |

Holding back alone failed because a gateway's first choice was another gateway, which in such a cut is often
cut off too, and now had 35 ms to itself. A gateway now tries servers first. A relay whose own link is late
with a pong goes last, and one that has just won for another link goes next.

We considered asking neighbours who reaches the peer before any handshake. A gateway's neighbours are
servers, and in a fleet few of those have a connection to the target, so the question would itself cost handshakes.

**A gateway that was cut off gave work back late.** An `attach` client waited 100 ms in virtual time and about
230 ms on busy cores. Our guess was that the volume's fill, just before, had left the gateway wary. A warm-up
of 6 s instead of 2 changed nothing. The gateway waited for the primary to count as silent, and only then
looked for the secondary, and each wait carried its own allowance for a busy machine. It now looks for both at once.

**Killing the managers stalled clients**, by up to 141 ms, though no I/O needs a manager. Nine nodes each
tried every relay to each of three dead managers, at the same instant. A search for a manager now goes one
relay at a time, after a random wait. On four cores, two trials went from 71 and 56 ms to 16 and 26 ms.

**A steady partition could end in errors with a current copy in reach.** The `no-route-steady` row passed
at first, in under a second. After other changes it gave EIO in every trial. The primary was idle and beyond the
partition, so it never asked to write alone. The secondary asked, and was refused, because a witness on the far
side reached the primary. The two could not swap roles, since they could not meet. The row had passed only while
the primary got marked down, which that witness should have prevented. Now a secondary that is needed, and has had no route
to its primary for `stall-after`, asks as a stalled primary would, and the log picks one: 1.4 s.
`TestASecondaryTakesOverFromALivePrimaryBeyondAPartition` holds it.

**A lost rack took over 500 ms.** See [approval-speed.md](approval-speed.md).

## The misses

These are the worst trials that missed a goal at 9d90cfd. Only `flap-2m` also missed its limit.

| rows | worst | cause |
| --- | --- | --- |
| `flap-2m` | 620 ms | Four trials took 374 to 620 ms, the worst at the cut's first instant. All four were among the run's first eight, which start and cut together, and the host held the machine's processors back eight times as much as in the other run. `flap-20s` starts with the very same cuts, and took 93 ms at most later in that run. So we suspect the host, but kept no logs, and the miss stands. An earlier run on a busy Xeon, in a tmpfs, gave 165 ms. |
| `gateway`, `many-to-many`, `loss-50`, `large-packets`, `flap-2s` | 110 to 135 ms | All at the cut's first instant, in shapes where four to eight links stall together. Their detours are set up on the same four cores, and a wrong first relay costs 10 to 35 ms. Such cuts take about 50 ms in virtual time. |
| `link`, `server`, `flap-200ms` | 104 to 135 ms | Later than the cut's start, two of them after the heal, in trials whose slowest sync took 37 to 44 ms. A write needs two syncs. The shared disk is the likely cause: in a tmpfs, `link` took 56 ms at most. |
| `loss-10` | 236 ms | 1.4 s into the loss. A link that delivers most packets is left only when it happens to be silent for 30 ms, so a request can meet several short stalls, on several links, first. This is from reading the code, not from a trace. |
| `rack-paused`, `attach-isolated` | 625 and 284 ms | A node whose own timers run late waits longer before it calls a peer silent. That is what keeps a starved cluster free of false approvals, and on four busy cores it adds 100 ms or more. On ten cores the same rows took 395 and 130 ms, before either was made faster. |
| `leader`, `all-managers` | 129 and 182 ms, against the control's 30 | No request waits for a manager, but nodes spend CPU looking for them. These trials also ran beside other labs' start-ups, which the control's did not: their slowest syncs were 67 and 43 ms, against its 17. In a tmpfs they took 78 and 120 ms, against 38, so the disk is only part of it. |
| `full-load`, `starved` | 245 and 104 degraded writes | With no verdict, so a copy had made no progress for `stall-after`. The host was holding the processors back for 18% of their busy time, and that commit's checkpoints could stop writes (mended in 919c7a6). On later code and a quiet host there were none in 20 trials. We changed both at once, and cannot say which mattered. |

## What the tail was made of

These runs are in a tmpfs on a shared Xeon, with each fault cut short after 0.6 to 2 s. They compare changes, and are not the table.

**Handshakes that slowed each other, again.** On four cores at 2,000 IOPS, `many-to-many` took at most 75 ms. On two cores at 1,200 the tail appeared. Every
link noticed the cut within 35 ms, but the slow ones had started 8 to 10 attempts. Short of CPU, a good attempt outlasted its lead of 10 or 15 ms,
and its rivals doubled. A lead now lasts longer while any of the node's attempts is getting on.

| `many-to-many` on two cores, 30 trials | median | over 100 ms | worst |
| --- | --- | --- | --- |
| fixed leads | 92 ms | 13 | 293 ms |
| leads that stretch, two runs | 70, 75 ms | 5, 4 | 130, 131 ms |
| and first a relay that is still answering us | 76 ms | 7 | 167 ms |

We expected the last to save the 5 to 10 ms of a wrong first choice. It did nothing that we could measure, and went.

**Limping.** Under 10% loss the worst requests had met no long silence. Their links were left one after another, each after a silence
of up to 55 ms. We take it that TCP's quick repairs slowed them meanwhile, and raised the allowance for a slow peer. Some detours led over another lossy link. Now the kernel's counters are read at each ping: three losses
within a second send the calls round, and missing acknowledgements or bytes out of order cancel the allowance.

| `loss-10` on four cores | worst | over 100 ms |
| --- | --- | --- |
| before | 176 ms | 5 of 10 |
| TCP's least time-out at 12 ms instead | 134 ms | 4 of 10 |
| leaving a link that limps | 76 ms | 0 of 10 |
| and going back to it after three failed detours, as below | 171 ms | 5 of 30 |
| the same, if they were through three classes of relay (kept) | 139 ms | 3 of 20 |
| and relays with a single recent loss go last | 120 ms | 3 of 30 |

The shorter time-out was our first guess. It keeps requests on the bad link for longer. The 171 ms was a lossy block taken for a server
with no clean route. The last row is within the noise, and went. What remains is mostly lossy relays that win: on loopback the probe is only two packets each way.

**No clean route.** When a server loses 30% of its packets to and from everybody, each detour is as bad as the last, and each change starts large
requests again. Here only TCP's time-out helps. The figures are the longest stall in each of 8 or 16 labs.

| | median | range |
| --- | --- | --- |
| before | 2.2 s | 1.6 to 4.4 s |
| least time-out 50 ms, always | 1.7 s | 0.7 to 2.2 s |
| 12 ms, always | 0.7 s | 0.4 to 1.1 s |
| 8 ms always, and back to the direct link after three failed detours | 0.5 s | 0.3 to 0.7 s |
| the same, but 8 ms only after those failures | 1.8 s | 1.0 to 3.5 s |
| the same, but 8 ms from a node's first sign of loss (kept) | 0.7 s | 0.4 to 1.5 s |

A connection's first round trip fixes its time-out, so both ends must have chosen before it is made. In the fifth row the lossy server chose seconds after its peers.
Always is the fastest and simplest. We did not take it, because it would change every healthy connection on networks that we could not test, and a peer
on an older kernel delays its acknowledgements for longer than that. The option needs Linux 6.15.

**Two hops.** A gateway waited a full second before it tried a silent primary through other gateways, so as not to disturb a failover. Most
failovers are over by 0.4 s, and it now waits that long: with no managers, 1.03 s became 0.43.

## The table again

At d9ed686 no partial cut passed its limit: the worst was 194 ms, against 620 before. But only 10 rows met their goal, against 17, and most medians of partial cuts rose, `server` from 89 to 114 ms.
The two runs cannot be compared closely. The load is half of a measured peak, so most rows ran at 1,360 requests a second instead of 918, and the host held the processors back
for 2% of their busy time in the rest. So we ran four rows in turn at 1,000 requests a second. Each figure is the worst of four trials, in ms.

| | `gateway` | `many-to-many` | `large-packets` | `server-paused` |
| --- | --- | --- | --- | --- |
| 541eb71 | 3,414, 67, 111 | 3,692, 124, 92 | 3,639, 104, 132 | 2,291, 495, 461 |
| 56209a6 | 91, 82, 98 | 116, 108, 122 | 139, 94, 134 | 466, 472, 463 |

They are level, but for the old code's first run, whose slowest syncs took 130 to 190 ms. So this machine gives stalls of seconds to either.

`server-killed`, `server-paused` and `server-isolated` each had a worst trial of 1.7 to 2.2 s, with medians of 370 to 450 ms. Those three trials also had the rows' slowest syncs,
74 to 98 ms. Our guess is that one hiccup of the host lengthened TCP's round trips, so that the links [remembered a queue](slow-is-not-cut.md) and waited longer. A server that dies after real congestion
stalls for just that long. We kept no logs, and 72 more trials with logs on two machines took 472 ms at most. The miss stands. If the guess is right, the wait should be in proportion to the queue that was seen.

## A worse run

A run at a387275 on a Xeon with a slower disk was stopped after 97 of its 340 trials. Its control alone stalled for
196 ms. `server` took 76 ms, `flap-20s` 105, `many-to-many` 147 and `flap-2s` 156 (eight trials). Eight trials of `flap-2m`
stalled for 3.9 to 6.9 s together, when we started eight more labs at full load on the same disk by mistake. The other two took
312 and 124 ms. No detour helps with a disk that both copies share.

## Every row at d9ed686

The manual's table summarises this run.

| row | fault | worst ms | median | goal | limit | errors | MiB moved | s on one copy | throughput | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `control` | None | 33 | 21 | | | 0 | 0 | 0.0 | 100% | |
| `link` | A server cut from a gateway | 73 | 45 | 100 | 250 | 0 | 0 | 0.0 | 100% | met |
| `server` | A server cut from every gateway, until its units have moved | 185 | 114 | 100 | 250 | 0 | 97 | 0.0 | 100% | **goal missed** |
| `gateway` | A gateway cut from 4 of 6 servers | 118 | 78 | 100 | 250 | 0 | 0 | 0.0 | 100% | **goal missed** |
| `many-to-many` | 4 servers cut from 2 gateways | 110 | 99 | 100 | 250 | 0 | 0 | 0.0 | 100% | **goal missed** |
| `server-to-server` | A server cut from every other | 88 | 58 | 100 | 250 | 0 | 0 | 0.0 | 100% | met |
| `one-way` | Cut one way | 194 | 74 | 100 | 250 | 0 | 0 | 0.0 | 100% | **goal missed** |
| `loss-1` | 1% loss | 93 | 75 | 100 | 250 | 0 | 0 | 0.0 | 100% | met |
| `loss-10` | 10% loss | 160 | 101 | 100 | 250 | 0 | 0 | 0.0 | 100% | **goal missed** |
| `loss-50` | 50% loss | 125 | 101 | 100 | 250 | 0 | 0 | 0.0 | 100% | **goal missed** |
| `large-packets` | Packets over 1,400 bytes dropped | 167 | 85 | 100 | 250 | 0 | 0 | 0.0 | 100% | **goal missed** |
| `resets` | Resets | 105 | 62 | 100 | 250 | 0 | 0 | 0.0 | 100% | **goal missed** |
| `flap-200ms` | Flapping, period 0.2 s | 141 | 84 | 100 | 250 | 0 | 0 | 0.0 | 100% | **goal missed** |
| `flap-2s` | Period 2 s | 183 | 104 | 100 | 250 | 0 | 0 | 0.0 | 100% | **goal missed** |
| `flap-20s` | Period 20 s | 147 | 105 | 100 | 250 | 0 | 0 | 0.0 | 100% | **goal missed** |
| `flap-2m` | Period 2 minutes | 124 | 79 | 100 | 250 | 0 | 96 | 0.0 | 100% | **goal missed** |
| `gateway-cut-off` | A gateway cut from every server | 121 | 79 | 250 | 1,000 | 0 | 0 | 0.0 | 100% | met |
| `server-killed` | A server killed | 1,734 | 387 | 500 | 1,000 | 0 | 0 | 7.5 | 100% | **limit missed** |
| `server-paused` | Paused | 2,219 | 373 | 500 | 1,000 | 0 | 0 | 7.6 | 100% | **limit missed** |
| `server-isolated` | Isolated | 1,816 | 446 | 500 | 1,000 | 0 | 0 | 7.6 | 100% | **limit missed** |
| `server-hiccup` | Paused for 50 to 500 ms | 449 | 336 | 500 | 1,000 | 0 | 0 | 2.5 | 99% | met |
| `rack-killed` | A rack killed | 806 | 506 | 500 | 1,000 | 0 | 0 | 8.1 | 100% | **goal missed** |
| `rack-paused` | Paused | 681 | 512 | 500 | 1,000 | 0 | 0 | 5.8 | 100% | **goal missed** |
| `rack-isolated` | Isolated | 577 | 492 | 500 | 1,000 | 0 | 0 | 6.1 | 100% | **goal missed** |
| `attach-killed` | A gateway killed, client on `attach` | 139 | 99 | 250 | 1,000 | 0 | 0 | 0.0 | 100% | met |
| `attach-paused` | Paused | 149 | 103 | 250 | 1,000 | 0 | 0 | 0.0 | 100% | met |
| `attach-isolated` | Isolated from every node | 404 | 244 | 250 | 1,000 | 0 | 0 | 0.0 | 100% | **goal missed** |
| `leader` | The leader lost | 180 | 75 | no stall | | 0 | 0 | 0.0 | 100% | **above control** |
| `all-managers` | All managers lost | 139 | 105 | no stall | | 0 | 0 | 0.0 | 100% | **above control** |
| `server-and-leader` | A server and the leader lost | 1,342 | 1,185 | 2,000 | 5,000 | 0 | 0 | 5.2 | 100% | met |
| `no-route-steady` | A steady partition, a current copy in reach | 1,655 | 1,606 | 10,000 | 30,000 | 0 | 0 | 17.8 | 100% | met |
| `no-route-healed` | No route at all: from the heal until served | 200 | 100 | 10,000 | 30,000 | 0 | 0 | 17.8 | 100% | met |

Errors are summed over the trials, and the columns after them show each measure's worst trial. Throughput is the share of the requests due during the fault that were done
during it, for the client that fared worst. No trial re-sent more than 0.26% of its bytes.

In both `no-route` rows, one gateway's client is cut off from its data for 17 s. It gets EIO at the 15 s deadline (1,280 requests in each row) on a connection that stays open,
and never hangs. Those requests are not counted above.

A healthy cluster should give no verdict and no degraded write, and re-send under 1% of its bytes. These rows saturate each lab in a closed loop for 10 s, ten times, and show the worst trial.
`starved` adds eight busy threads on each core.

| row | verdicts | degraded writes | re-sent | longest request, ms | result |
| --- | --- | --- | --- | --- | --- |
| `full-load` | 0 | 0 | 0.00% | 1,135 | met |
| `starved` | 0 | 0 | 0.00% | 1,418 | met |

- **Machine.** Commit `d9ed686`, on a virtual machine with 32 AMD EPYC cores and ext4 on one virtio disk, which ran nothing else. Eight labs ran side by side.
  Each lab had 3 managers, 6 servers in 3 racks and 3 gateways with default settings, and shared 4 cores with its clients. Every trial had a new lab.
- **Load.** One plain NBD client on each gateway, with a filled 96 MiB volume of 12 units. 94% of the requests are 4 KiB, zipf 0.99, 70% of them reads; 4.5% are reads of 256 KiB to 4 MiB, and
  1.5% writes of 256 KiB to 1 MiB. They fell due at random, in an open loop, at **970 a second in each lab** for the rows up to `resets`, and about 1,360 for the rest. That is half of the lab's peak of 206 or 300 MiB/s, measured before each part of the run
  with all eight saturated at once. The shared disk sets that peak: in a tmpfs it is over twice as high.
- **A trial** runs from the fault's start, through its verdict, any move and the heal, until there is no verdict, no fence and no detour, and every unit has two copies. Then it reads
  everything back. Most faults last 5 s, so a lost server returns before the 5 minutes after which its units would move.
- **Shapes.** The rows from `one-way` to the flaps apply their damage to each of the five shapes above them, twice. The rows for lost managers kill, pause and isolate in turn.

## The table after detours over standing links

- **A build to compare with.** `--against` plays each trial on another build's nodes, in turn. The full table was not taken that way, to save time: the old build had three short runs, and the new one three long ones.
  That was a mistake. Eight labs share one disk, which slowed as a run went on, and the new build's control came out at 53 ms against 25. Six interleaved pairs then gave 15 to 42 ms against 17 to 42.
  The control's longest stall follows the slowest sync, so on that disk the table cannot tell whether a cut meets 25 ms. In a tmpfs it does, at 17 to 22 ms beside a control of 13. The two longest rows, at 125 ms against 60, were not repeated.
- **A fleet is played in one lab** (`--reuse`), because starting and filling it takes over a minute. Later faults inherit what earlier ones leave.
- **Wait for the links.** A new fleet makes its 48,000 links over about a minute. The first runs began before that, and counted 5,000 to 13,000 handshakes a row, with stalls of up to 1.7 s.
- **A lab's nodes give way to other work** when there are more than 64. Beside builds and tests, a fill at 400 × 120 took 4,300 needless detours and marked 22 healthy nodes down. That made a useful test of starvation, and is no figure.

| miss | cause |
| --- | --- |
| A rack at 400 × 120: 487 to 604 ms | It comes 0.6 to 0.8 s after the rack returns, in runs with about 2,400 handshakes. At first it was 3.8 s, and pacing the handshakes and refills brought it down. We have no profile of what is left. |
| Five healthy nodes marked down, in one of those three runs | Not traced. |
| A paused server or rack: about 200 ms | Chosen: a process whose kernel answers gets `suspect-after`, so that a starved one is not dropped. |
| A killed server or rack: 150 to 175 ms | Its kernel accepts connections for about 100 ms while the process is torn down. |
| A throttled link: 1.7 s | The server's own messages wait in its full port. |

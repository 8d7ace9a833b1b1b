# Report storms

## The problem

Half of 48,000 links flap, one second down and one second up. The fear was the managers: a message for
each change would be 48,000 a second. That storm is real and was cheap to stop. The one that did the
damage was among the nodes, made of their own attempts to find out what was wrong.

The runs are `causeway bench fleet --parts storm`. At 400 × 120 all 523 processes share one 32-core
machine, so each has a sixteenth of a core, and any waste ends in starvation.

## The storm that we expected

A node sends its whole row as one bitmap, no faster than its share of 1,100 reports a second. To take that
defence out, the limiter in `member.report` was set to infinity, so that each change is reported as soon
as the last report is answered. At 120 × 36, one run each (45639e0):

| | messages a second to the busiest manager | leader's cores | log entries | unrelated verdict |
| --- | --- | --- | --- | --- |
| a report for each change | 2,880 | 0.18 | 4 | 2.4 s |
| a share of a fixed budget | 939 | 0.09 | 4 | 2.5 s |

That is over the limit of 2,000 with a tenth of the links. The budget costs a verdict about 0.1 s here.

## The storm that we got

At 40 × 12 every target was met at the first try. At 400 × 120 the same code collapsed. One run each, at
about 5,000 IOPS, on an otherwise idle EPYC machine:

| | 32a1319 | 7191ef6 | 9b77dde | 9b77dde |
| --- | --- | --- | --- | --- |
| busy units for each gateway | 64 | 64 | 64 | 8 |
| messages a second to the busiest manager | 6,761 | 5,452 | 1,531 | 1,750 |
| of those, reports | 772 | 1,026 | 1,052 | 1,066 |
| leader's cores | 1.06 | 0.76 | 0.26 | 0.33 |
| unrelated verdict | none in 15 s | none in 12 s | 2.7 s | 4.0 s |
| IOPS served | 624 | 4,559 | 4,972 | 4,972 |
| client p99 | 27 s | 15 s | 3.7 s | 3.4 s |
| verdicts against healthy nodes | 117 | many | 1 | 3 |
| log entries | 2,199 | not counted | not counted | 27 |

The first run also gave clients 1,136 errors and took 56 s to recover. The middle two were stopped before
the heal was over. Reports never left their budget, and no run had an election. Counting only reports and
requests for deltas would have shown a pass in all four, so the benchmark counts every frame, pings included.

The loop was: probes and handshakes starve the processes; starved servers are marked down; each such
decision goes to every node; and the resyncs need more handshakes. These went into breaking it. They were
made in two batches, so the table does not say what each is worth alone.

**First batch (7191ef6), from reading the code.**

- A row that kept changing was swept again every 0.6 s, by both ends. Now a node gets three sweeps, and
  then only as many probes again as its routine ones.
- Each node could ask all its neighbours for a route once a second. That budget is now the cluster's.
- Every node reaches the managers, so in a wide fault they won races and became the favourite relays.
  They now come at the end of the sprint.
- An open request for deltas was pinged after like any slow call: at 10 ms, 15, 22 and so on, by every node,
  to every manager, after every epoch.

On the simulated network this took the first 4 s of an idle storm from 246 frames a second for each node to
181, and the next 8 s to 68 (`go test ./internal/transport/link -run StormWork -v -storm-servers 400`). On real
processes it was not enough. The simulation has no CPU to run out of, and the loop runs through CPU.

**Second batch (9b77dde), from profiles.**

- A server's largest cost was not a message at all. Each of its 85 doubtful links had its own 25 ms timer,
  and starvation, by making the link slower to accuse, kept those timers going for longer. A node with more
  than 32 links in trouble now looks at the idle ones together, every 100 ms.
- A gateway spent 43% of its time accepting handshakes. A flapping link's old connection usually recovers by
  itself, so such a node gives TCP 8 s before it replaces an idle one.
- The leader ran 148 races a second to deliver its requests for probes. Those, and reports, now wait 200 ms
  before their first ping.
- Most witnesses need a handshake before they can ping a suspect, and failed for that reason alone. The
  leader has a connection, so it pings too. It can acquit, and never condemn.

After that a witness that is itself late was made to wait longer (45639e0), and calls were kept on
their detours while the node is in a wide fault: its log showed them going back to flapping links after one lucky
probe (efb6270). The runs vary too much to show a gain from either. The figures are in
[performance](figures-up-to-b302a5a5.md#fleet).

## What is left

The first three or four seconds still take the whole machine, while 48,000 link ends find out and the busy
ones build detours. Clients stall for seconds and most runs mark some healthy servers down, where at 120 × 36 the longest stall is 0.2 s. We expect that
to be an effect of sharing one machine, but these runs cannot show it. Later in the storm a server inside it
uses about 35 ms of CPU a second and one outside it 27, so most of the steady cost is not the storm's.

## The last run

The larger is `causeway bench fleet` at `4652ec0` on the 32-core EPYC, and the smaller ran on a busy Xeon.

In `storm`, 24,055 links (283 servers by 85 gateways) flap for 30 s, 1 s down and 1 s up, under 5,000 IOPS. Each gateway
keeps 8 units busy (`--busy`). After 15 s a server outside the storm is cut from the gateways outside it.

| figure | 120 × 36 (45639e0) | 400 × 120 | target |
| --- | --- | --- | --- |
| messages a second to the busiest manager, pings included | 939 | 1,775 | 2,000 |
| leader's cores | 0.09 | 0.29 | 0.5 |
| elections, and client errors | 0 | 0 | 0 |
| log entries | 4 | 23 | |
| verdict on the unrelated server | 2.5 s | **3.3 s** | 3 s: **missed** |
| verdicts against healthy nodes | 0 | **2** | 0: **missed** |
| longest stall | 0.2 s | 6.3 s | |
| TLS handshakes, storm and heal | 12,600 | 38,000 | |
| every link up and no verdict, after the heal | 12 s | 21 s | 30 s |

At full size the storm's first seconds take every core, and a server that gets no CPU is marked `down` until it is heard again.

# Floors and receipts

Copies that are all put back to an earlier state look whole. Only the log or a node that saw the later writes can tell.
[The first defence](evidence-of-loss.md#copies-that-are-put-back) had holes, which aimed faults on a lab found:

- Both copies put back by 5 s served old data to the very connection that had written the new. Gateways were asked only about
  an only copy, and only for 2 s.
- Each server made its own request to the log, and so its own entry. To spare the managers, the pause grew with the fleet, and
  was ten times longer for a pair or after a failed call: 60 s for a pair at 520 nodes. A swap of roles dropped what was unsent.

## Getting heads to the log

| option | why not |
| --- | --- |
| The same requests, every second | 400 entries and 400 calls a second. |
| The leader tells each server which report it has committed | State for each server, lost with each term. |
| A primary that has moved away goes on reporting | The log would have to take any server's word about any unit. |
| **Heads ride on the reports until a manager finds them in its state, and the leader commits a batch every 200 ms** | Chosen. No new call, and nothing to hand over at an election. A new primary reports the head that it inherited, which covers swaps and moves. |

Only the last was built. A floor takes no epoch, so it makes no delta, and a snapshot is no larger for it.

`TestFloorsInAFleet` runs the real nodes in virtual time: 400 servers, 120 gateways, and 9,000 volumes of one unit, each written every 0.95 s.

| | longest that the log lacked a write | entries a second | reports a second, to the leader | epochs | slowest write |
| --- | --- | --- | --- | --- | --- |
| Steady, 6 s | 1.15 s | 5.0 | 933 | 0 | 6.6 ms |
| The 4 s from a new leader, which came 0.85 s after the old one's power was cut | 1.15 s | 2.2 | 520 | 0 | 6.6 ms |

Floors ask for no report. Why the first row has more than one a second from each node was not looked into. The budget is 1,100.

Virtual time charges nothing for computation. `BenchmarkFloorsSecond` gives the leader's, on an AMD EPYC that was busy with other work:

| units written in each second, of 396,000 | CPU for each second | log a second |
| --- | --- | --- |
| 0 | 0.6 ms | 0 |
| 9,000 | 12 ms | 162 kB |
| 36,000 | 44 ms | 648 kB |
| 396,000 | 477 ms | 7.1 MB |

A snapshot of 396,000 units was 45 MB, and held up the applying of entries for 0.4 to 0.7 s. One is taken for each snapshot's worth
of log: by these figures every 4.6 minutes in the second row, and every 6 s in the last. It adds to the window, and to any approval that
meets it. So the last row has little room under 2 s, and would want snapshots that do not block.

A run in real time of all 523 nodes with 396,000 units, in one process, gave no usable figure. It got 2.5 cores of a
saturated machine, lost its leader, and showed windows of 8 to 26 s. Most of its profile was links and the simulated network.

## Evidence that other nodes hold

| option | why not |
| --- | --- |
| Only carry a head in each request | An idle gateway's memory would not stop another gateway's read. |
| Only ask the gateways at a restart | It misses `attach`, and a gateway that is away. |
| Wait for every gateway | One dead gateway would hold every restarted unit. |
| Compare a late head with the copy's present head | New writes carry that past the lost ones. |
| **A receipt in each reply and request, gateways asked until they answer, and the receipt held against the head that the primary inherited** | Chosen. It costs 24 bytes each way. A copy whose partner is trusted does not wait for the gateways. |

A copy that is found out after it has acknowledged new writes has forked. Its floor is set where no disk reaches, so an operator must choose.
A workstation that may only read is not believed, since a made-up receipt could stop a unit.
The model checks that receipts raise no false alarm, over four epochs once and three in the suite. It does not put both disks back: the stories in `sim` do.

## Receipts that come late, or not at all

The outside check found two more ways to old data. A receipt was held only against the present term, so it passed once the old copies
had been written and restarted. And an idle `attach` was never asked, so a restart of the gateways left its receipt unheard.

| option, for the first | why not |
| --- | --- |
| Report each term to the log | The receipt matters just when the log has not heard. |
| A write of its own for each term | It changes every stream, and copies with equal heads could list different terms. |
| **Each copy lists its last 32 terms, each stored with the term's first write** | Chosen. A receipt is held against the head that the next term inherited. |

| option, for the second | why not |
| --- | --- |
| The gateway puts the server's question in its answers to heartbeats | It misses an `attach` that finds the gateway later. |
| `attach` reads each unit again when its gateway changes | Another client's read may come first. |
| **Heartbeats leave receipts with the gateway, which shows the new ones to the primary** | Chosen. A gateway answers servers only 1.2 s after it starts, so that attaches find it first. |

Only the chosen ones were built. The 1.2 s delays the units of servers that start together with a gateway. A receipt that is older than
all 32 terms is held against the oldest, so it may pass but raises no false alarm. The model does not have the list of terms.

## An only copy's last writes

With one copy, a single old disk is "every copy", and the writer's gateway was the only other node that knew of the last second's
writes. A lab lost 156 acknowledged writes unnoticed when that gateway restarted or was paused, and 49,001 with no leader.

| option | why not |
| --- | --- |
| Tell the log, or a second node, before each acknowledgement | It puts another node on the path of a unit that has just lost one. |
| Wait for every gateway after a restart | It does nothing for a gateway that has restarted, and a dead one would hold the unit. |
| Have an operator confirm each restart of an only copy | A power cut would then need one. |
| **The server lodges each receipt with two gateways as it acknowledges, and does not wait** | Chosen. A restarted copy already asks every gateway, so the rules of trust did not change. |

Only the last was built. One message is in flight to each of the two, for all the server's units, so a busy server sends two for each
round trip and not for each write. The log's word that a gateway is down is no help without a leader, so the server itself moves on from one that
is silent for 200 ms. It repeats every second what the log has not confirmed, because a gateway can stop after the unit has gone idle.
A pair lodges nothing: that would tax every write, against a fault that needs two disks put back together.

## Wrong guesses

- A mutex was held while a batch committed. A join that waited for it stopped virtual time, and the seeds hung.
- A receipt was ignored if the floor was above it. But the floor may have been raised by the fork's own writes.
- Any movement of the head counted as a fork. The empty write with which an only copy begins then shut the right disk out, in a third to a half of the runs.

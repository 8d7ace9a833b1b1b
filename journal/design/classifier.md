# The classifier

The table of verdicts is easy to apply to a whole, still matrix. The real one has young cells, unknown cells, and idle
links whose "up" is many seconds old. Figures here are from tuning seeds; [the score](#the-score-in-full) is from others.

## Three readings instead of a timer for each fault

A timer for each fault needs faults to keep an identity while they grow, merge and split. We gave each cell its own
window instead, and apply the table to the settled cells and again to all that might be cut. Blame needs both to agree.
That one rule covers staggered faults, missing reports and a new leader, and a cell that cannot change a verdict cannot
delay it. We built no other design to compare.

The wrong guess was that agreement at both extremes implies agreement in between. A test that fills in the unknown
cells every possible way failed at seed 18 (a link), at seed 109 (one unknown cell made a second server stand alone and
tripped the brake), and after later rule changes at 5116 and 3802. Blame now also waits on such in-between cases and
passed 60,000 seeds; link and hold verdicts, which blame nobody, are checked only at the extremes. The first version of
that guard was too wide: with up to a fifth of reports lost, some node was always late, and a server verdict beside a
gateway fault stayed pending for the whole 35 s (pattern 4224).

## Stale "up" is the main danger

The first model of the nodes swept a row after any one bad cell, and gave 2 wrong fences in 2,000 patterns. The real
link layer sweeps after two changes, at most every 3 s. With the model changed to match, wrong fences came from blocks
that flap on idle links: a gateway that sweeps during an outage sees its whole column cut while nobody else has looked.

| change, on 3,000 patterns | healthy gateways fenced | clear, under I/O, in time |
| --- | --- | --- |
| three far ends sweep once before blame | 10 | 762 of 781 |
| a node at a block's edge draws in its neighbours | 7 | 762 |
| far ends take turns every 200 ms until the verdict | 2 | 762 |
| only one row may cross one column | 2 | 762 |
| both ends of a new link fault sweep | 1 | 780 |
| a block's core is measured against the block alone | 1 | 780 |

The first row did not help by itself: three servers that turned out to miss many were outvoted by the fifty that had
not looked. On seeds from 1,000,000 this design still fenced 6 healthy gateways in 3 patterns, and named 97.3% of clear
patterns in time.

## The model was not the monitor

Reading the model beside the link layer showed errors both ways.

| the model | the link layer |
| --- | --- |
| both ends of a busy link notice at once | only the gateway has calls on it |
| a link that has just failed is tested at once | a node's troubled links share a budget, and wait seconds in a wide fault |
| only a node's many bad links slow the finding of a heal | idle handshakes also wait their turn |
| a node sweeps at most every 3 s | after 5 ms for each link, and on any change once five are in trouble |
| no sampling | a silent link makes it probe four more |
| a server's turns all go to gateways | its partners shared them, which could make a round four times as long |

The model now plays each probe and takes its budgets from `internal/transport/link/pace.go`. The last row was fixed in the monitor instead:
gateways have their own rotation. The patterns, labels and scoring did not change. The model still lets a lossy link fail
every probe, which flatters light loss, so that is measured on real processes.

| seeds from 7,000,000, corrected model | gateways fenced | clear, in time | needless link verdicts | any mistake | servers ever blamed |
| --- | --- | --- | --- | --- | --- |
| before the changes below | 3 | 97.8% | 181 | 77 | 1,315 |
| after | 0 | 99.0% | 9 | 7 | 1,385 |

The first row also predates the cap on a node's own sweeps, in both monitor and model. The needless link verdicts were
blips at a gateway with so many bad links that it did not redial within the window. The leader now asks for that redial.

## Fresh is not enough

Far ends already swept before a fence. But a block that flaps is well between outages, while the suspect's cells still
show the last one. The evidence had to be simultaneous: two fixed checkers now probe the suspect and their other links in
one sweep, and must find the one bad and the rest good. On the 2,231 flapping blocks and racks in the first 60,000
seeds, wrong fences went from 6 to 0.

We took that for done, and seeds from 5,000,000 fenced 6 gateways in 2 patterns (13 in 5 before the change). Their outages
lasted 328 and 354 ms: a busy link feels that and stays impaired, but a sweep must start in the first few tens of
milliseconds to call anything cut. The first guess blamed the rule that a calm time of sweeps confirms a fault seen from
one end. Narrowing it fixed neither seed, and left a briefly flapping server with no verdict at all. The cause was that an
impaired checker counted as confirming. Refusing those would delay every lossy gateway, so a fence on impaired links now
asks whether their servers have other trouble too, which in both patterns they had.

That gave no wrong fence in the 4,686 patterns with outages under 450 ms among the first million seeds (the first guess had
3 in 1,923), nor in 5,533 more flapping blocks and racks. The final figures come from a third range.

The price: a server that flaps for 0.3 s in every 3.3 s is named at its third outage, not its second; a gateway that reaches
no manager is fenced 0.8 s later; and two gateways that turn lossy together can keep each other from a verdict.

## Idle links

Nearly every late clear pattern was one idle link in a fleet of 160 or 400 servers. Nothing else shows such a cut, so
no search of rows or columns can help; only its turn can come sooner. Servers got the extra probes, having the shorter row.

| probes a round by each of 400 servers | late, of 3,313 clear | idle cores at 400 × 120 | machine's load |
| --- | --- | --- | --- |
| 2, as before | about 70 (35 of 1,643, first model) | 2.5 to 2.7 | 90 |
| 6 | 36 | | |
| 9 | | 4.9 to 5.8 | 125 |
| 15 | 34 | | |
| **4, and the window counted from the trouble's start** | 32 | 2.0 | 40 |

The cores depend on the machine's load so much that the rows compare badly, but 9 was plainly too many. More probes bought
less than we expected: once the 0.3 s to call a cut and the wait for a report were paid, only about 0.35 s of the goal's
second was left for the link's turn. So the window now includes those 0.3 s, and the leader asks for a report as it ends.
That, and 15 probes a round at 160 servers, left no late pattern but single idle links at 400 × 120. Fences keep the old
window, so that a spreading rule has as long as before to reach a second gateway.

To name those links in time, each of 48,000 would need a probe every 0.8 s, six times today's number. TCP keepalives
would wake no process, but come at most once a second, must be polled, and miss a path that drops only large packets. We
did not build that. The result is 99.0%, and one late pattern more would have missed the goal.

## One per cent loss

It was thought to get no verdict; it had only been watched for 7 s. Eight idle links got theirs after 5 to 18 s (median 14).
Probing four times as often after a first loss gave 5 to 28 s (median 7), and in both runs one verdict was lifted for 3 s.
The worst case was no better for four times the probes, so the pace stayed.

## What the real cluster taught

The transcripts and the generator had passed before each of these was seen on real processes.

- **A killed node got a `server` or `gateway` verdict.** The first rule wanted most peers to report no route, but an idle
  cut link has no reason to look for one. Having every cut link look would be a storm of relayed handshakes, so the
  leader asks five witnesses, and stops once they have answered.
- **A healthy gateway was fenced 5.6 s after a heal.** Links that had failed twice stayed impaired for 6 s, outlived the
  hold, and inherited its settled window. A remnant now needs a window of its own, which delays a true one by 2 s.
- **Two servers that came back got a needless hold**, for the same reason. Ignoring their cells for a while was not
  enough: the cells still settled, and the next cut revived them into a hold within 0.4 s. Their windows now restart.

On an idle 40 × 12 lab, each of the five verdicts came 2.5 to 2.8 s after its fault. With 240 of 480 pairs flapping,
the storm made one decision, and an unrelated link and a killed server got theirs after 2.7 and 2.6 s.

## Few changes

A first test allowed four changes for a slow storm and got six: the hold grew twice and two links were named before their
server joined it. All came in the first 9 s. Four was a guess, so the test now checks what matters: that three times as
much flapping adds no change.

## Speed

Rows are bit sets, and column counts use bit-sliced counters, so a round's cost hardly depends on how many cells are cut.
Merging reports one bit at a time took 113 to 154 ms for the slowest round at 4,000 × 1,200 (96 ms on average when
flapping). Decoding whole words and transposing 64 × 64 blocks brought that to 29 to 64 ms (35 ms). Merging is what breaks
first beyond that size, since it is linear in the cells of every changed report.

## Following the log

A node could watch the leader and switch on a time-out, or watch every manager. Watching all costs one delta from each,
but no time-out then stands between a commit and the node: in simulation a delta is applied and reported within 10 ms
with the leader crashed. Only the first, full delta is fetched from one manager.

## The rules in full

Each server and gateway sends every manager its whole row or column: two bits a link, and the nodes that no
detour reaches. It reports each second, on any change, and more often while a link is bad. The fleet shares a
budget of 1,100 reports and 600 placement polls a second for each manager. A node always keeps one of each a
second, so past 600 nodes the total grows with the fleet. A manager keeps only a node's newest report, for 3 s.

| a cell is | when |
| --- | --- |
| bad | either end reports it cut or impaired |
| unknown | neither end has a fresh report on it |
| damped | it is bad, or was within the calm time (5 s) |
| settled | it is damped, and was still bad in a report that came a whole window (2 s) after its trouble began |

A node calls a link bad only after 0.3 s of trouble, so the window counts from that long before its first report. A blip
does not settle, and a flapping link settles and stays so.

Calls leave a link that loses three packets within a second, and one in 50. That blames nobody: probes of the idle link then decide.

I/O tests a busy link at once. Each server probes its idle links to gateways in turn: all of them every 0.2 s at
6 × 3, 0.7 s at 160 × 48 and 6 s at 400 × 120. The leader asks for the other probes that a verdict needs: the other end
of a new cut, all links of its two ends, and the cut itself again before its window ends.

"Many" is a quarter of the other side's live nodes, at least 2 and at most 8. The brake is a tenth of a side's
live nodes or one, always fewer than many, and never its last node. Nodes that are down count for nothing.

| verdict | rule |
| --- | --- |
| `server`, `gateway` | The node misses many nodes that are otherwise well connected, and those are most of what it misses. One row may cross one column. |
| `ambiguous` | Nodes that miss many miss each other; or more would be blamed than the brake allows; or two or more servers that make half a rack would be. There is one such verdict at most. It replaces the narrower verdicts on its nodes. |
| `link` | A cut that no wider verdict accounts for. |
| `down` | The node has sent no report for a window, nobody has a working link to it, and most of up to five witnesses outside its rack find no detour. Silence alone condemns nobody. |

The rules are applied to the settled cells, and again with every unsettled and unknown cell taken as cut. A
verdict is given only if both agree. A new or paused leader starts all windows again.

Blame also needs fresh evidence. Two of the nodes that a suspect misses probe all their links, that one included, over
and over. Both must find the suspect bad, and not miss many themselves. If they cannot see the fault, a calm time of
such sweeps will do. A fence needs more:

- Its window counts from the first reports, without the 0.3 s.
- If it rests on impaired links to at most half of the servers, no more than an eighth of those servers (or one) may have
  trouble with another unfenced gateway.

A verdict is lifted only when it fails even with the unknown cells taken as cut, and its links have been seen
calm. Whatever is left of it must then last a window of its own. A verdict gains nodes at most once a second and
loses them only after a calm time. When many link verdicts stand, each lingers 0.1 s for every other, up to 20 s.

`internal/control/verdict/testdata` has a transcript for each rule.

## The score in full

`causeway bench verdicts` plays 10,000 generated patterns to the real matrix and classifier, in simulated time. These figures are for seeds
7,000,000 to 7,009,999, which were not used to tune anything. They do not depend on the machine.

Sizes run from 6 × 3 to 400 × 120. The families are no fault, links, a server, a gateway, a block, a rack, a
staggered block, a dead node, a dead rack, two faults at once, and a storm with an unrelated fault. Cuts may be
lossy or flap, and 100%, 30% or 5% of links carry I/O. A quarter of the patterns add blips, and a quarter add late,
lost and missing reports. Labels follow from how a pattern is built. The nodes are a model that shares the link
layer's probe budgets, not the real link layer. In it a lossy link fails every probe, no process is starved, and servers
do not watch each other.

| fault \ verdict | link | server | gateway | ambiguous | down | none |
| --- | --- | --- | --- | --- | --- | --- |
| link | 2,371 | 0 | 0 | 0 | 0 | 2 |
| server | 1 | 1,446 | 0 | 0 | 0 | 0 |
| gateway | 0 | 0 | 1,446 | 0 | 0 | 0 |
| ambiguous | 0 | 0 | 0 | 4,030 | 0 | 0 |
| down | 0 | 0 | 0 | 0 | 24,150 | 0 |
| none | 9 | 0 | 0 | 0 | 0 | 912 |

The table counts faults, so a dead rack counts once for each server. A hold counts as right only if it names every
node of its block; otherwise it is also counted in the last row. Of the 10,000, 7 patterns had any mistake, and one
verdict was lifted early.

Time runs from the start of the fault, so it includes noticing it. A pattern is clear if its faults are continuous,
with no blips and no late reports. The goal is 99% of those within the window plus 1 s.

| patterns | count | within 3 s | median | p99 | most |
| --- | --- | --- | --- | --- | --- |
| clear, under I/O | 2,547 | 100% | 2.4 s | 2.7 s | 3.0 s |
| clear, on idle links only | 795 | 95.8% | 2.4 s | 6.8 s | 8.2 s |
| all others | 5,746 | 74.0% | 2.5 s | 13.5 s | 31.6 s |

Over all clear patterns that is 3,309 of 3,342, or 99.0%. This meets the goal with nothing to spare: two other ranges of
seeds gave 99.0% and 98.9%. All 33 late patterns have a single idle link cut at 400 × 120, where its turn comes every 6 s.

Two simpler rules get the same reports. Each condemns a server once its links to one gateway (a per-pair time-out) or
to two (a reporter count, in the style of Ceph) have failed for the window, and neither ever fences. A node is healthy
if no label blames it, and evacuated if the verdict against it stands for 30 s.

| rule | healthy gateways fenced | healthy servers ever blamed | healthy servers evacuated | patterns harmed |
| --- | --- | --- | --- | --- |
| causeway | 0 | 1,385 | 0 | 0 |
| per-pair time-out | 0 | 263,132 | 245,850 | 6,396 |
| reporter count | 0 | 149,910 | 144,620 | 3,934 |

The goal is no healthy gateway fenced and no healthy server evacuated, and it is met. A server is blamed for a while when
a rule reaches it before the other servers of a block; the hold then replaces that verdict.

With `--failover --seed 8000000 --patterns 2000`, a leader with an empty matrix takes over during each pattern:
no healthy gateway is fenced, no healthy server is evacuated and no verdict is lifted early. Three patterns have a wrong
or missing verdict. Clear patterns under I/O are named within 3.0 s of the fault or the takeover, whichever is later.

### On real processes

Seconds from `causeway lab cut` until `causeway status` shows the verdict, on idle labs. Each figure is one trial, and every verdict was right.

| fault | 12 × 4 | 400 × 120 |
| --- | --- | --- |
| a link | 2.2 | 2.4, 6.2, 7.9 |
| a server | 2.3 | 3.0 |
| a gateway | 2.4 | 3.0 |
| a gateway: one way, resets, large packets only | 2.6, 2.4, 2.5 | |
| a block | 2.2 | |
| a block that flaps, 0.33 s in every 1.83 s | 4.0 | |
| a link that loses 50%, 10%, 1% | 2.6, 2.6, 11.8 | |
| a gateway that loses 10% | 4.1 | |
| a server that loses 1% | 12.3 | |

### Cost

`go test ./internal/control/verdict -run - -bench Classify -benchtime 30x`, on one core of a busy 32-core Xeon. A round takes a
new report from every node and classifies; the leader runs ten a second.

| fleet | healthy | half of all links cut | half of the servers' links flapping | slowest round |
| --- | --- | --- | --- | --- |
| 400 × 120 | 0.5 ms | 0.7 ms | 1.1 ms | 8 ms |
| 4,000 × 1,200 | 5 ms | 10 ms | 38 ms | 66 ms |

An idle 400 × 120 lab with no volumes sends about 9,000 probes a second. [Performance](lab-start-up.md#the-large-lab-measured) has its CPU.

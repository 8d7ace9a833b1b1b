# One server with every unit

## The problem

A cluster may have 400,000 units, and with two servers each holds them all. A restore of such a cluster never finished on two cores.
It is the hardest case that there is: every unit starts on one copy, so every unit is compared, and every record changes.
We wrote one block to each unit, restored the managers, and profiled whichever node was busiest. There were four causes, each hidden by the one before.

| cause | what we saw | what we did |
| --- | --- | --- |
| Lists over a call's 4 MiB | With 100,000 units the primary's report listed every copy, and the leader called that server silent. By their sizes, a join, a gateway's receipts and a request to write alone fail too, between 70,000 and 300,000 units. | A server or gateway may send 64 MiB, and a manager 256. A test multiplies each kind's largest entry by the limit of units. |
| Every copy ran at once | 28,000 goroutines waited for one another, and the server took its own disk for hung. | Two servers run 256 copies at a time. The others wait in a line, and are not reported. |
| Walks through every unit | Reports and doubts about the link took 95% of a server's time, while it was only being written to. | A census keeps the units that have had an event or have something to report, and counts each partner's units. |
| The catalog was saved without a break | Making it took 20 to 40% of a server's time. | The pause was made four times as long as the last one took. It now [takes edits](a-catalog-of-edits.md). |

## Options

**Sending each list in parts** would have kept the small limit. The inventory goes that way, because it is repeated for as long as the operator takes.
But six kinds of message would each have needed their own rule for a part that is lost, and a list that is cut short can give a wrong answer: a restarted copy
that hears no receipts trusts its disk after 2 s. Nodes are trusted not to lie, so the small limit protects against nothing that we promise. Workstations keep it.

**A line for copies** was [once rejected](returns.md), at two units at a time, because a huge unit could keep both places. At 256 that needs a pair that shares more than
256 large stale units, and then the bandwidth is the limit, and finishing some first is no worse. A fleet's pairs share about five units.
The line had one cost that we nearly missed. The leader rebuilds a copy that shows no progress for five minutes, and a small copy starts and ends between two reports.
So a copy's end now counts as progress for those that have waited no longer than it did. A unit that flaps still cannot hide one that is stuck.

**Counting equal copies as current in the restore itself** would skip the comparisons. It would not help a server that returns from an outage, which has the same work.

## Results

One run each, with three managers, two servers and a gateway on two cores that had other work too. Times count from the nodes' start, and every block was read back.

| units | `finish-restore` returns | served | two copies of all | the primary's CPU, and peak memory | the leader's |
| --- | --- | --- | --- | --- | --- |
| 100,000 | 7 s | 14 s | 45 s | 20 s, 1.4 GB | 14 s, 0.4 GB |
| 400,000 | 16 s | 42 s | 267 s | 189 s, 5.0 GB | 155 s, 1.3 GB |

So memory and the time until service grow with the units, but the comparisons took six times as long for four times the units, and nine times the CPU.
The larger run still walked the store for missing blocks at each report, which was a sixth of the servers' time. On far busier cores it was served after 159 s.

In the same cluster the primary was then killed. Its partner had taken over all 400,000 units after 29 s, and they had two copies again 319 s after its return.

## What is left

The leader looks at every unit that is on one copy, once a second and for each `status`. With 400,000 of them that takes most of a core, and holds up the entries that would end it.
It is the largest cost that remains, and it is paid for as long as the comparisons last, so the total grows faster than the units. Where both copies are equal, a restore makes the same server primary each time, so one server of two led every unit.
A unit with data takes about 12 KB of its primary's memory at the peak.

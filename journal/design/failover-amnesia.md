# Failover amnesia

## The problem

A new leader has the log, and may have heard from only some nodes. Half a matrix is not half as good as a
whole one: a block of cut links with one side's reports missing looks exactly like one bad gateway. And a
standing verdict whose witnesses have not reported yet looks like a fault that has healed.

## The defence

- A cell that no fresh report covers is unknown. A node is blamed only if the verdict holds however the
  unknown cells turn out, and a verdict is lifted only if they could not bear it out.
- Every timer belongs to one term. A new leader waits a full window, and the full 30 s before it starts or
  resumes a move.
- Whether a move may *go on* is read from the log alone. Judging that by the new leader's fresh timers would
  pause every move at each election (`internal/control/policy/testdata/pause`).
- The log ignores a reaction that was stamped in an earlier term.

## The experiment

`go test ./internal/control/policy -v -run 'Failover|Guess'` runs the real classifier, policy and log in virtual
time, around modelled nodes, at 6 × 3, 12 × 6 and 20 × 10. Each trial starts one of seven patterns: a link, a
server, a gateway, a block, a dead server, a dead gateway, or nothing. The leader goes up to 3 s or up to 40 s
later. Its successor starts from a snapshot with an empty matrix. A random share of the nodes, from none to
all, is not heard for up to 20 s, and the others' reports come up to 2 s late. Then all reports get through.

To take the defence out, the same 1,000 trials fill in each missing report with a guess. The new leader still
waits out its window, so this isolates the handling of unknown cells.

| missing reports are | healthy gateway fenced | healthy server blamed | right verdict lifted | no right verdict 5 s after all reports return | slowest |
| --- | --- | --- | --- | --- | --- |
| unknown (the product) | 0 | 0 | 0 | 0 | 3.5 s |
| taken as cut | 61 | 56 | 378 | 329 | 7.9 s |
| taken as up | 102 | 92 | 257 | 0 | 3.0 s |

Taking silence as health sounds like the cautious guess, and it fenced more healthy gateways than taking it
as failure. Waiting for the unknown cells costs half a second in the worst trial against the quickest guess.

## What the trials found

One trial in the first thousand failed. Every gateway was cut from every server while the gateways' reports
were missing, so all three were judged `down`, which was fair on that evidence. But a `down` verdict was
lifted only once other nodes reached the node again. The gateways' reports came back, the cut stayed, and
the verdicts stood for good where `ambiguous` was right.

Letting a node's own reports lift the verdict, after the usual window, gave the right verdict in 5.5 s: one
window to lift and another to settle. That window is there because witnesses can put a *server* down while
its last report still looks well. Nothing does that to a gateway, so a gateway no longer waits it out.

## On real processes

`causeway bench fleet --parts failover` plays the same seven patterns on 12 servers and 6 gateways under load.
The leader is killed or paused up to 6 s into the fault. A random set of nodes is cut from the managers until up
to 8 s after the election. That alone only delays their reports, which take detours, so one time in four every
node is cut and no report arrives at all. The new leader is then watched for 7 s, long enough to lift a verdict.

In the first 30 failovers nobody healthy was fenced or blamed, no right verdict was lifted and no client saw an
error. The slowest election took 1.1 s. Once reports could arrive, the right verdict stood after 0.5 s in the median
and 2.2 s at worst. The median is short because many verdicts were in the log already.

## Limits

The modelled nodes report each link as it truly is. Real links take time to notice a cut and a heal, so the
simulated figures show that the judgement is sound on late and missing evidence, not that the evidence is right.

## Failovers in `bench fleet`

`failover` kills or pauses the leader of a 12 × 6 lab at a random moment of each kind of fault, with reports delayed or missing.

| two runs of 30 (e5d36e6, 45639e0) | measured | target |
| --- | --- | --- |
| healthy gateways fenced, healthy servers blamed, right verdicts lifted | 0 | 0 |
| slowest election | 1.1 s | |
| slowest right verdict, once reports can arrive | 2.2 s, 1.8 s | 5 s |

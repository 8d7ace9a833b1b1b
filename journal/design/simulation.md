# Simulating the real nodes

## The problem

The dangerous moments last milliseconds and need three or four faults at once. A lab reaches a few thousand faults an hour, and cannot
cut a machine's power.

## Options

| option | cost | gives |
| --- | --- | --- |
| Write the nodes as state machines for one thread, with a scheduler of our own | Every node, and Raft's loop, in a style that Go does not help with | A seed that always replays |
| **Run the nodes as they are under `testing/synctest`** | No mutex may be held across a wait, and no goroutine may outlive `Close` | Virtual time, with the real code |

The second was chosen without building the first. The price is that a seed fixes the faults, the load and the delays, but not Go's choice among
goroutines. A failing seed usually fails again, not always, and its schedule changes when the generator does. So each finding becomes a scripted story.

A seed is a minute of overlapping faults on 8 to 12 nodes, and costs about 4 s of CPU. That is slower than hoped: a large share goes on the links' races for
relays. Hours of flapping take seconds only for the policy, against modelled nodes.

## What the seeds found

| batch | failed | cause |
| --- | --- | --- |
| 384 | 44, and one more | A link with a probe and no call dereferenced nil. The other found no recovery, and was not examined. |
| 1,024 | 1 that was new | A primary reviewed its new partner before its old one, and crashed. |
| 1,280 | 2 | **Stale reads.** The log made an unverified copy the only one when its partner's disk failed. See [replication](replication.md). |
| 3,094 | 8 | The dry run of `disk-lost` left out only copies on a failed disk. The harness trusted it, as an operator would have, and wiped them. |
| | 1 | A held write landed late. The simulated socket could not show the close that the gateway looks for. |
| 4,000 | 2 | A dead process's join committed after its successor's, which then retired for good. A join now names the process that it replaces. |
| | 1 | A server starting on a full disk waited for room and could not be stopped. |
| 10,000, at `0018a8a` | 0 | |
| 10,000 others, at `a387275` | 0 | |
| 5,000, at `056bd8d` | 11 | A request with no route waited over 20 s. See below. |
| | 1 | Stale reads, by the harness's own hand: its operator accepted a stale copy while the current one was back but still marked down. |
| | 1 | The harness put back the disk of a move's target in the milliseconds in which that took over an only copy. The unit waited, as it must. |
| The same, at `d9ed686` | 1 | `attach` left a write with a gateway that was heard from but cut off, while later ones were served through another. It now follows them. |
| 5,000 others, at `af123f5` | 0 | |
| 5,000 others, at `56209a6` | 0 | |
| 600 others, on the commits from `f15d858` on, and 420 at `d0b1905` | 0 | |

### An instant of service

Since [overload](waiting-is-not-failing.md), any answer to a unit started its waiting requests' deadlines afresh. Under flapping faults a route returns for an instant,
serves some requests and misses one that is pausing between tries. The 24 seeds of the ordinary tests never showed it. Now a request that is turned away
again and again gains only twice the time for which answers came.
So does one whose server has been silent for a third of the deadline: in seed 50757, an answer that had lain in a cut link came after its server's death, and gave the others 15 s more.

One seed still failed, through the rule that a primary which is finishing old requests earns its others some time: there they were old because of a cut.

| that rule counts only | the seed |
| --- | --- |
| Answers to requests that never met a silent peer | failed 3 runs of 4 |
| For a request that the primary has held in the last 5 s | still failed: a change of epoch parks any request for a second |
| **For one that it has held for a third of its wait** | passed 5 of 5 |

With syncs of 0.8 s, no request fails under the default deadline, before or after. With a deadline of 2 s as well, up to 50 of 1,024 failed before, and up to 155 after.

## Tests that fail now and then

One story failed once in CI, by 10 ms. A story's faults are fixed, but the order of goroutines changes which message draws which delay, so each run is a fresh sample.
The package has over 500 cases and costs 6 minutes of CPU. Repeating it finds a fault of 1 run in 200 only after a day of one core.

So we looked for near misses. A scratch copy of the tests printed, for each comparison that can fail a test, how far its value was from its limit. We ranked those by
the least margin over the spread. After 15 runs the first in that list was a test that then failed in its 21st. Tests that count decisions have no margin to print, and were simply repeated.

| test | failed | cause |
| --- | --- | --- |
| Throttled writers and a dead learner | once, and took 550 of 600 ms within 90 runs | [The backlog excused the learner's silence](rebuild-pace.md#writers-wait-for-the-learner). |
| Seed 24 | 1 in 75 | [Two slow answers put off a deadline](waiting-is-not-failing.md#one-rule-in-place-of-five). |
| An `attach` among 120 gateways | 1 in 21 | A refused request's pause slowed the lap, which left no room for an approval. |
| A death after starvation, and after another's pause | 1 in 100 each | One pong that had waited out a pause of 900 ms raised an idle link's usual round trip to 110 ms. Two such pongs counted as a queue, however far apart. That node then excused a dead one. |

One run once ended in a goroutine dump, which was lost. We guessed at a goroutine that outlives `Close`, but 450 clusters that were closed in the middle of random faults left none.
The race detector found nothing in 8 seeds and 14 minutes of the short stories. The cause is not known.

Two thirds of all that the simulation allocated was the network's copies of bytes in flight, which are now pooled. With a timer for each connection, that saved an eighth of a seed's CPU.
A run on one processor costs half as much as on four, so many seeds are cheapest as one process for each core.

## Wrong guesses

- The first 900 seeds that ran to their end showed no wrong answer, and that was taken for a good sign. The first stale read took 1,280, and
  [reading the code](reading-for-faults.md) then found seven faults that thousands of seeds had not. Random schedules are poor at idle units and long moves.
- The first harness had no check for hangs, so a gateway that never gave `EIO` passed. [Planted bugs](planted-bugs.md) showed that.
- Clients first waited a minute for a silent gateway, which read as a failure to recover. They now reconnect after 20 s.

## What it cannot do

All nodes share one clock, so none can jump; that was tried on [separate machines](separate-machines.md) instead. A pause stops a node's network but not
its timers. Rot is only in scripted stories. TLS is replaced by a handshake that takes each end at its word.

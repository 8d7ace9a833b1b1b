# Deadlines allow for the longest queue

## The problem

Ports of 1 MiB/s still gave `EIO` with nothing broken: through `attach`, and across a narrow relay.
A request past its deadline failed at the first instant at which no guess excused it. Each guess asked whether *this* request was in a queue:
is the link to its server behind one, or is the gateway's own port full? But a gateway cannot see the queue at a relay or between two copies, and `attach` sees none beyond its gateway.

## The rule

**A node whose kernel times a round trip of 250 ms or more allows four such trips. Every pong passes on what is left of that. A request's deadline grows by the greatest allowance since it began.**

It is one number for each node (`link/allowance.go`), and nobody asks where the queue is.
It counts from when the ping left, so it never grows by going round. Only kernels' timings start it, so a paused process gives none. A cut that heals needed [a rule of its own](../bugs/overload/a-healed-cut-passed-for-a-queue.md).
That is where [the last try](../bugs/overload/queue-at-a-relay.md) failed: it went by detours' round trips.

The same number has four more uses.

| who | what it does with it |
| --- | --- |
| A piece that has left one late gateway | It bears the next one's silence for that long, and at least for 70 ms, times four at each move. The limit is 8 s. |
| A search | Its pauses go on growing up to the queue's length. Behind a queue of 0.75 s its probes have no padding. |
| The leader's watch on a node | Silence within the allowance gets the benefit of the doubt, once. |
| The leader's recall | Likewise, but only with a sign that queues bear on the suspect: see below. |

## What each change gains

In the simulation six workstations move 36 MiB, half of it reads, as ports drop to 1 MiB/s. A port has one queue, or one for each connection. The rows are in the order of building. Most have few runs.

| change | story | before | after |
| --- | --- | --- | --- |
| The allowance, with the guess at a full port deleted | Servers narrow, through `attach` | 6 `EIO` in 1 run of 4 | None in 4, and none in 8 later |
| | All nodes narrow, through `attach` | No `EIO`, 38 to 55 s | **Worse:** `EIO` in 2 runs of 4, and up to 150 s. Pieces were sent up to 97 times. |
| Pieces back off. With it, a change of gateway no longer ends the time for which a piece counts as held. | The same | | None in 8 runs, 26 to 45 s |
| | Gateways narrow, a queue for each connection | 53 to 56 s | 26 to 37 s |
| The greatest allowance since the request began, and not since its piece left | The only route has a relay of 128 KiB/s | `EIO` in 3 runs of 6, and in 6 of 6 with no allowance | None in 3, after 6 to 8 minutes |
| No padding behind a queue | The same | | 3.5 to 4 minutes. No `EIO` in 30 runs. |
| A survey's answers pass it on too, since a gateway that only searches may ping nobody | The same | `EIO` after 20 to 28 s in 2 of 30 further runs | None in 182 |
| Longer pauses in a search | The same | | Not measured alone. The queue still grew to 26 s. |
| [A learner is no part of a write's route](../bugs/overload/one-of-two-servers-returns-behind-a-narrow-port.md) | One of two servers returns | A piece waited 40 s or more in 16 runs of 32 | In none of 40 |

A relay of 1 MiB/s takes 11 to 13 s for those 6 MiB. At 512 KiB/s and less, servers beyond it are still marked `down` at times.
On labs with every gateway at 1 MiB/s, nine workstations had no `EIO` in seven runs of 125 s. That fault had shown in only 1 lab of 28, so these runs alone prove little.

## Servers and gateways that narrow together

That story found a fault which nobody had listed: **a healthy server was marked `down` or dropped in 28 runs of 32,** and in 1 lab of 4.
The leader asks everybody before it convicts. But all who heard the server were in queues of their own, and a recall that most had not answered counted as their word.

| step | runs with a false decision |
| --- | --- |
| Such a recall shows nothing if the suspect still sends packets, or a queue is known | 5 of 32 |
| The allowance bounds that, and replaces the two lists of queued nodes whose word was awaited | 7 of 96 |
| Packets from those who have not replied count too, since the dead send none. And the finding excuses the suspect's stalls. | 0 of 96 |
| Their kernels must not have acknowledged the question. Otherwise a starved fleet would wait 3 s at each death. | 1 of 128 |
| Three smaller excuses: a queue that has just ended, one that is found before it is timed, and one seen earlier in the round | 2 of 400, with plain clients |

Each of the last three answers one traced run, but the rate did not visibly move. What remains is a known issue.
With no packet from anybody and no queue yet timed, the story is that of a partition, and waiting would slow every one of those. Six labs with all ports narrowed under load then had no decision.

## Gateways that are equally narrow

They were named `slow` by turns, since each compared itself only with servers. A gateway now first asks up to three others to try their ports, and says nothing unless one is wide.
That passed in the simulation and failed on a lab. A shaper lets an idle port send 128 KiB at once, so one quick body passed for a wide port. A trial now needs a burst of 1 MiB.

## Options

| option | why not |
| --- | --- |
| Run the clock only while nothing arrives from the unit's servers | On paper. Servers that refuse a request answer all the time, and a connection behind one long queue gets nothing for as long as that is. |
| Stop the clock while any queue is known | On paper. One distant link would end all errors. |
| Ask the leader whether a node is behind a queue | On paper. The question waits in that queue. |
| Hold back probes on every stuck link while there is an allowance | Writes got `EIO` across the relay, and with unpadded probes it gained nothing. |

## What went, and what stays

Gone are `FullPort` with all its uses, the deadline's guesses, the gateways' two `waitsInLine`, each piece's match with others as old, and the leader's lists of whose word it awaits.
The product did not shrink: about 185 lines went, and 310 came.

`BehindQueue`, `Congested`, `MayBeQueued` and the stand-ins stay. They no longer decide whether a request fails, only whether its bytes are sent again, which one link must settle within milliseconds.

## Costs

- While any link has a long queue, every request with no route gets its `EIO` later, by four times that queue and at most 105 s. A link with a round trip of 250 ms counts as one.
- Meanwhile a dead gateway's verdict is later by the allowance, up to 8 s. So is that of a server which is deaf, has had a queue, or dies where most nodes are out of reach. Any other server's is as quick as ever. None of this was timed.
- While a queue of 0.75 s stands anywhere, a search can choose a path that drops large packets, until the survey finds a sound one.
- An `attach` whose second gateway fails too leaves it after 70 ms at the soonest.
- A port of 128 KiB/s is still called `down`. Its first packet takes 125 ms, and a death's verdict 65.

## What remains at a narrow relay

With the only relay at 128 KiB/s, all six writes got `EIO` in one run of 188. They failed after 21.4 s, which is the deadline and an allowance of 6.4 s.
In that run every server had been marked `down`, the routes were found after 9.6 s, and the leader stepped down a second later. No node's allowance seems to have reached the gateway after that.
We could not make it happen again with a trace, so the cause is open. Passing runs show how little is to spare: the queue at the relay drains and refills, so the greatest allowance can stand still for over ten seconds while the writes wait.

## Passing it on in surveys

`2cbb9e68` also passed the allowance on in the answers to a survey, which cured the narrow relay. About one random seed in thirty then had a request with no route that got no error in time, so it was reverted.
One such seed failed 3 of 8 runs with it, and 0 of 32 without. A model's review traced that: a node that had just restarted took an answer to its predecessor, whose time was on the old clock, for an allowance of up to 23 s.
So it is back, and a query names the process whose clock it reads. That costs about 25 bytes in each query and answer.

That revert did not end late errors. They had two other causes: [a paused primary](../bugs/overload/paused-primary-put-off-errors.md), and [loss that passed for a queue](../bugs/overload/loss-passed-for-a-queue.md).

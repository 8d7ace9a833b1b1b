# A node behind a queue is left alone

## The problem

With the [scheduler](overload.md) and the [probe budget](probe-budget.md) built, ports of 1 MiB/s still cost copies. On labs, with nothing broken:

| ports at 1 MiB/s | decisions |
| --- | --- |
| One gateway's | It was marked `down`. |
| Every server's | 3 approvals to write alone |
| Every server's, suddenly, under video | 11 approvals, and 2 servers marked `down` |

A port that narrows takes whatever TCP's windows held while it was wide. That was up to 8 MiB, so 8 s of queue, and no scheduler can call it back.
On any one link such a queue looks like a cut, a death or a hung disk. A dozen guesses in the links tried to tell, and each guess had a time limit, since it might be wrong.

## The rule

The leader can tell, since it can ask everybody. This is `manager/queues.go`:

**A node is behind a queue if nothing gets to it and back within 250 ms, and yet somebody still gets its answers.**

| a node that is | is not, because |
| --- | --- |
| Dead or deaf | Nobody gets its answers. |
| Paused, starved, or has a hung disk | Its kernel accepts connections promptly. |
| Losing packets | Some connection is prompt. That proved too rare, so [its lost dials](../bugs/links/a-lossy-rack-passed-for-a-queue.md) now count. |
| Partly cut off | Somebody's ping is prompt. |

For 3 s after such a finding the node is left out of the matrix, and a stall in which it has a part drops no copy. The rule needs no limit: it lasts as long as the evidence.
Such a server is put out only by [the comparison](full-ports.md) with other ports, which is now repeated for as long as the queue lasts.
A watch begins at a request to drop a copy, a late report, or many bad links. On a healthy node it costs one echo.

## The queue kept itself full

With that alone the false decisions ended, but the queues did not drain in 25 s, and requests failed. We counted the frames that each server received.
**Probes and their echoes were about 70% of the bytes,** at 400 frames a second. Twelve nodes each sought six servers, by way of those same servers.
The budget had covered the padding, but not each wave's first probe, the bare ones, or what relays carry.

| change | what it gains |
| --- | --- |
| The leader's rule | No false decision in 7 labs of 8, where 3 of 4 had some. Every sudden lab then failed 1 or 2 requests. |
| **A connection takes only a few probes beyond one that TCP has not delivered in 70 ms** (`link/backlog.go`). With it, a link that is heard again gets TCP's usual back-off again. Its cap of 1 s had stayed, so behind a longer queue every segment was sent twice. | Probes fell from about 600 KiB/s at each port to under 50, and TCP's repeats from 16 MiB to 7.5. 20 slow requests ended, not 12. We did not measure the two apart. |
| A direct link that works is not left for a path whose echo met a queue | The queue had drained, and grown to 6 MiB again as calls moved to detours. Now 8 labs of 8 had no error and no decision. |
| A node behind a queue is not tested with a body | Not measured alone |

In the simulation, 24 MiB written through servers that have just narrowed takes 12 to 14 s, and 1.4 to 1.5 times the bytes needed. It took 16 to 19 s and twice the bytes, and cost 6 to 11 approvals.

## Options, and wrong guesses

| option | result |
| --- | --- |
| Clamp each connection's window | Rejected on paper. Seven connections of 256 KiB are still 2 s at this rate, and less would slow wide ports. |
| Give control messages priority | Rejected before: the queue may be in a switch that honours none. |
| No witnesses may convict a node that was behind a queue in the last 3 s | That delays a real death. Now their question waits for all other such nodes instead. |
| Date an answer by when the leader hears of it | Late replies kept a dead server alive for 14 s. So did half a frame, whose silence counted as a third for ever. |
| Go by whoever has replied | A server with both its queues full was heard only by others like it, and was marked `down`. It now has the benefit of the doubt until they have replied. |
| Drop the probes that are held back | A probe that waits in a cut finds its heal. `TestCallsFirstArriveInOrderThroughChangingRoutes` failed 21 times of 30. With the newest 32 kept until the link answers, it still failed once in 260, against none of 446 with no limit. So a link with no known queue now holds nothing back for its first 1.5 s. |
| Hold back all probes that only pass through the neighbour, and let no queue start a survey of sound links | `TestANarrowRouteIsFoundAmongLossyOnes` failed 2 runs of 40, and 2 of 100 with three such probes let through. With the survey back it passed 200. |

## The links' guesses

We turned each off, and ran the stories of narrow ports and queues once.

| guess | without it | |
| --- | --- | --- |
| `Trickling`, and the replica's time of excuse; `PortQueue`; a fenced gateway's back-off | No story failed, and no lab had an error or lost a copy. | Deleted |
| The gateway's [credits](waiting-is-not-failing.md#the-refusal-says-why) | | Replaced |
| `MayBeQueued` | A queue that comes and goes is called a cut. | Stays |
| `Congested` | The servers were sent 1.65 times the bytes needed, and not 1.45. | Stays |
| `FullPort` | Only its own test failed for it. It was not tried on labs. | Stays, and may be next |

So we were wrong that one rule could replace them all. The leader's settles who is blamed. But each link must still decide, within milliseconds and alone, whether to send its calls again.

## Costs and limits

[An allowance for queues](allowing-for-queues.md) has since replaced `FullPort` and the wait for other nodes' word, and ended the errors and the `slow` verdicts below.

- A server that dies within 3 s of having a queue is given up after 0.75 s of silence, and among other full ports after about 3 s.
- A hung disk behind a queue is dropped only when its server reports it, after about 4 s.
- A port that passes under one packet in 50 ms still looks dead from its first moment. Telling would slow every failover.
- One server far slower than its peers is still dropped after 288 to 461 ms in the simulation. Stalls were not timed on a quiet machine.
- Gateways that are all equally narrow are named `slow` by turns, since each compares itself with the servers.
- With only two machines of servers nobody can make the comparison, so a server behind a long queue is never dropped, and its clients wait.
- With every gateway at 1 MiB/s, a request through `attach` got `EIO` in 1 lab of 28. We think that it had just moved to a gateway of whose queue nothing was known yet.
- Where the only route crosses a relay of 128 KiB/s and has yet to be found, requests still fail, in 20 runs of 32.
- After a sudden narrowing a quiet volume waits behind the first burst: 3 to 18 s in seven labs, and 3 to 26 s in five once brief cuts held no probes back. Bounding that burst comes next.

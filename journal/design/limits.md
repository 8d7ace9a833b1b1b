# One limit, many gateways

**Problem.** The [scheduler](overload.md) lets a backup take all that is spare. An operator also wants a plain cap, for a volume or one client, whose readers may be at any of 120 gateways or behind `attach`.

## Who adds it up

Only the last was built. The others were rejected by argument.

| option | why not |
| --- | --- |
| Each sender gets an equal part | An idle sender wastes its part, and a new one needs everybody told. |
| Each server caps its part | A stream is at one server at a time, and would get a twelfth. |
| Senders ask for tokens first | A round trip in the data path, and a stall whenever the keeper pauses. |
| Senders learn the others' use each 100 ms | A hundred would all run for 100 ms, and then all stop for 10 s. Calls grow with the senders. |
| The leader keeps the count | It would get calls in step with the clients, and limits would lapse with it. |
| **Senders pay afterwards, to the first unit's primary** | Chosen |

Each sender has a token bucket with the whole limit. Whenever it has spent 25 ms' worth it says so, without waiting, and is told to pause until all that has been reported is paid for.
So greedy senders take turns, a lone one gets everything, and a limit costs 40 calls a second however many share it. The server keeps nothing that it must not forget.

In `TestGreedySendersShareALimitEvenly`, 1 to 120 senders get within 4% of the limit over two minutes, and each within a fifth of an even share. The excess is one turn for each sender, once.

## Where a request waits

After its writer has started it, and before the scheduler. Holding it in the front end would have been less code, but the rules of ownership would then have met writes that arrive after their connection's end.
As it is, they see only a slow network. One line for each writer keeps its writes in order, also when a limit is lifted.

## What it costs

- A volume with no limit pays one look-up in a map for each request.
- A quiet client that shares a limit with greedy ones at other gateways pauses too, for about 25 ms for each of them. Limit the greedy client instead.
- Shares are even among senders, and not among clients. A sender with larger requests than a turn gets more.
- A limited client's queue held a gateway's memory, as any deep queue does. That was [a bug](../bugs/overload/limits-kept-the-memory.md).
- `attach` is trusted. A gateway that held its pieces back would look stalled, and `attach` would move on to the next.

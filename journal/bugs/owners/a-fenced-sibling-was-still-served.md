# A write that was given up landed on a fenced connection's

**Problem.** On a shared volume, a client's first connection is at a gateway that is cut off together with a unit. Its second is hung up on, which fences the first in the log, but not there.
It sends a write on a third, gives that up, and writes the same block on the first. The cut heals, and the older write lands on top.
It need not be the third connection's first write: any write that waits for that unit will do. That was missed while the rule spoke only of first writes.

**Why it looked impossible.** The unit sees the same whether the first connection wrote before or after the third one's write was sent, and a client that leaves a dead gateway must be served.
But both can be hung up on. That costs a sound client one reconnection, and no request.

**Rule.** A write was sent after its connection opened. So it is safe on any unit that had the sibling's fence by then. The leader names the others in the handshake (`unfencedUnits`).
A write to one of those waits until a read has brought the unit its fence, and is then hung up on. The next connection finds the unit fenced.

| option | result |
| --- | --- |
| Hold the handshake until every unit has the fence | One dead unit keeps the client from the whole volume. |
| Hang up on every write while any unit lacks it | The same. `TestFirstWritesAreServedUnderASteadyCut` demands the other units. |
| Hang up at once, only for those units | A client reconnects in a loop for as long as the unit is down, and never gets its `EIO`. |
| Ask the sibling's gateway | It is the one that is silent. |
| Ask the servers for 120 ms, and forget late answers | Tried. With 100 ms on each link every connection was hung up on: `TestAClientLeavesADeadGatewayThoughEveryLinkIsSlow`. |
| The same, and keep late answers | Chosen. |

**Cost.** Only a handshake beside a fenced connection that has not ended pays: one round to the volume's servers, and at most 120 ms. Nothing new enters the log.

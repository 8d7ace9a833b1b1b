# Restarted copies gave a silent gateway 2 s, and then served old data

**Found by** the manual, which excused it. An independent tester (a model) then showed it on real processes.

**How it showed.** Both servers of a unit were put back to a snapshot that was a moment old, while the writer's gateway was paused.
A read through another gateway returned the block from before an acknowledged write.

**Cause.** A restarted copy asks the gateways for their receipts, and took 2 s of silence for "none". So safety rested on a time-out.

**Fix.** The copy waits until each gateway has answered or been removed. The server reports which have not, and `status` names them with `causeway node remove`.
A copy for which a trusted copy vouches does not wait, so one server's reboot beside its partner never meets this.
A call's time-out now doubles, because a fixed one would have made a long answer over a slow link wait for ever.

**Tests.** `TestCopiesThatWerePutBackOutwaitASilentGateway`, `TestTheWaitForAGatewayEnds` and `TestAServerWhosePartnerRunsWaitsForNoGateway` in `sim`,
and `old-pair-witness-away` in `outside`, which is no longer excused. The tester's script now gets `EIO`.

**Cost.** One dead gateway holds every unit whose current copies have all restarted, until it is back or removed. After a power cut that is every unit.

## Narrower waits that were not built

| option | why not |
| --- | --- |
| Take a refused connection for a gateway that has ended | A firewall refuses in the same way. |
| Skip gateways that the log has down | One that is cut off together with the servers is down, and has the very receipts that matter. |
| Skip the wait after a recorded stop | The record does not say that the copy was trusted by then. A folder that is copied file by file, or put back together with the managers, has it too. |

## What it did to other tests

The stories of a receipt that comes late used a gateway that was away. They now use an `attach`, which is the only witness that can still be late.
The stories of an only copy's keepers left the writer's gateway dead, and would have passed just by waiting for it. They now start it again, knowing nothing.

[What remains](../../design/what-no-node-can-know.md) has the cases that this does not close.

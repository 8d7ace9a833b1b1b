# Wrong answers that no node can know to be wrong

Each case has two histories. Every node that takes part has the same disk, memory and messages in both. In the first it must serve, and in the second the same answer is wrong.
The tests are in `sim/unknowable_test.go`, and are marked as expected to fail.

## Every copy is put back, and every witness forgets

1. A unit holds A. At time T the power fails everywhere. Everything starts again.
2. A unit holds A. At T its current copies' disks are copied. With no leader in reach, or within the moment before the log hears, B is acknowledged.
   The power fails everywhere, and the copies are put back. Everything starts again.

Gateways and `attach` keep receipts only in memory, and the log has heard nothing since T. So every disk is the same, and a read returns A in both.
`TestEveryCopyIsPutBackAndEveryWitnessForgets` shows it.

This holds for what is stored today, and it is not a proof that no design could do better. Each way out has a price that was not paid:

| way out | price |
| --- | --- |
| Commit each head before its acknowledgement | No write without a leader, and the managers on the path of every write. |
| Sync each receipt on the gateway before its acknowledgement | Gateways need disks, each write a third sync, and those disks can be put back too. |
| Have an operator confirm each restart of all copies | No service after a power cut until somebody comes. |

It was narrowed instead: [a silent gateway](../bugs/operators/silent-gateway-was-given-two-seconds.md) is now waited for. Making [acknowledgements wait](../bugs/copies/log-fell-behind-the-writes.md) for a slow log was tried, and undone.

An `attach` that knows of B, and is paused or cut off while the gateways restart, is the same case until it is heard: in the first history its workstation is switched off.
Waiting for it as for a gateway would close that. It would also let any laptop that was carried home hold its volume after a power cut, so it was not built.

## The whole cluster is put back

1. At T the power fails everywhere. Everything starts again.
2. At T every node's disk is copied. B is acknowledged and logged. Every node is put back, and starts again.

Nothing that is left has seen B, so no design can tell these apart without a witness outside the cluster. `TestTheWholeClusterIsPutBack` shows it.
If only the managers and one unit's servers go back, the same holds until a node that knows better is heard.

## A unit that is cut off has not heard of a decision

A gateway and all of a unit's current copies reach each other, and nothing else.

1. Every other node has lost power. A connected client writes. With no leader, connected clients must go on.
2. The others run, and have given the unit a new epoch, or released its volume by force. The client writes.

No message has crossed the cut, so the write is acknowledged in both. Only a lease, which rests on clocks, or an end to service without a leader would separate them.
`TestACutOffUnitHasNotHeardOfAForcedRelease` shows it, and an independent tester (a model) showed it on real processes.

Nothing was found to narrow. The write is on every current copy, and no copy outside the cut can become current without them or an accepted loss, so an old epoch alone loses nothing. The exception is [clones of all of them](../bugs/operators/gateway-was-cloned-with-its-server.md).
A release is refused while a current copy cannot be asked, unless it is forced. And the cut must be whole: `TestOneLinkOutOfACutEndsAReleasedOwnersWrites`
gives each of the three nodes in turn one link to another gateway, and the old owner is then refused.

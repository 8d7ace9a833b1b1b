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

## One copy is put back by a moment, and all who know fall silent

1. At T a primary is paused. Its partner and a gateway die. The primary goes on.
2. At T its memory and disk are copied. That gateway writes B, and is answered. The partner and the gateway die. The primary is put back before its next report.

Only the dead have heard from the primary since T. So the primary, the managers and the reader have the same state in both, and in the first they must serve A, by a hedge or a failover.
`TestAPrimaryIsPutBackByAMomentWhileAllWhoKnowAreSilent` shows it, with pauses for deaths. A secondary that is put back can answer a hedge in the same way.

So any fix must send a message, before each acknowledgement, to somebody whom every later read or failover consults: most managers. That was built (`e67d4f0a`, and reverted).
It needs no entry in the log, only a [signed count](signed-counts.md), and one call covers all of a server's waiting writes.
These are three alternate runs of `bench io` in a tmpfs, on a busy Xeon. The last row spaces each server's calls as 1,720 nodes would have to, so that a manager gets under 50,000 a second.

| | writes of 4 KiB for each core | their p50, ms | one at a time, each second |
| --- | --- | --- | --- |
| Without | 8,601, 8,992, 6,740 | 3.5, 2.6, 4.5 | 2,526, 2,161, 1,631 |
| With, in a fleet of 9 | 5,219, 4,866, 4,012 | 5.1, 4.6, 5.6 | 1,373, 1,252, 1,097 |
| With, at the full fleet's pace | 4,241, 3,376, 3,143 | 34, 35, 33 | 78, 77, 76 |

It costs 40% of the work for each core at best, and most of a frame on every write at full size. And it is not whole: writes must go on without the managers, and those can again be forgotten.
It was [narrowed](../bugs/copies/primary-put-back-alone.md#put-back-by-a-moment) instead, so that the snapshot alone is not enough.

## What remains with the managers as witnesses

That price [is now paid](managers-as-witnesses.md), which closes both cases above while most managers answer and remember. This is left:

1. At T most managers fall silent. A little later a server's partner and a gateway die, and the managers return.
2. At T the server is copied, and most managers fall silent. That gateway writes B, which must be acknowledged without them. The partner and the gateway die. The server is put back, and the managers return.

Only the dead have heard from the server since T, so all who are left have the same state in both, and in the first they must serve A. The same holds if the managers did hear, and then restarted:
counts are only in their memory, and so is a floor until the log has it. Syncing those before each acknowledgement would close that variant, and not the one above. They are now [written, and synced a moment later](receipts-on-disk.md).

If the partner is declared lost and not dead, it is the same pair of histories with an operator's consent (`TestOldDiskGoesOnWhileItsPartnerIsAway`). To refuse would stop a dead disk's units for good.

If every copy is put back with its memory, they confirm each other's reads. Cut off from all who remember, they are as if they had been paused, and must serve (`TestCopiesThatArePutBackWithTheirMemoryMeetNobodyWhoRemembers`).
With a manager in reach they stopped only at their next report, until [every read waited for the managers](../bugs/copies/a-pair-confirmed-its-own-old-reads.md).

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
An only copy [stops without a quorum](a-quorum-for-each-read.md). A lease [for pairs](a-lease-for-pairs.md) was built and undone, since it also stops the first history for good.
`TestACutOffUnitHasNotHeardOfAForcedRelease` shows it, and an independent tester (a model) showed it on real processes.

Nothing was found to narrow. The write is on every current copy, and no copy outside the cut can become current without them or an accepted loss, so an old epoch alone loses nothing. The exception is [clones of all of them](../bugs/operators/gateway-was-cloned-with-its-server.md).
A release is refused while a current copy cannot be asked, unless it is forced. And the cut must be whole: `TestOneLinkOutOfACutEndsAReleasedOwnersWrites`
gives each of the three nodes in turn one link to another gateway, and the old owner is then refused.

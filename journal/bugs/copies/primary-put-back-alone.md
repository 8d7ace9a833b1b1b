# A primary that was put back alone, with its memory, served old data

**Found by** a developer (a model), by reading, and staged in the simulation. A fork of the primary's links passes a write to the real secondary and acknowledges it. It was not tried with a real snapshot.

**How it showed.** A read of 4 KiB gave the older data, through a gateway that had been idle since the snapshot. The secondary had the write, and confirmed the read.

**Cause.** [Signed counts](../../design/signed-counts.md) stop such a process when it meets a peer that remembers it. But where [the gateway confirms](../../design/confirming-reads.md) a read,
the primary meets only that gateway. The secondary named the session that it followed, and the primary was still in that session.

**Fix.** The secondary also names a head at or after its last change to the read's blocks. If that is beyond the primary's agreed head, the gateway sends the read again, for the primary to confirm with its secondaries.

| option | what became of it |
| --- | --- |
| Compare the two copies' heads | Not built. New writes carry the primary's head past the forgotten ones before any copy refuses them. The test has that case. |
| Compare the secondary's head with the agreed head | Not built. Any write in flight in the unit would have the read sent again. |
| **Only for the read's own blocks** | Chosen. The secondary already lists its unagreed changes, for hedges. |
| Send it again as an ordinary read | The first try. After 5 ms the primary took the managers' word instead, and 12 runs of 20 read old data. The read is now marked `Doubted`. |

**Tests.** `sim` `TestAPrimaryThatIsPutBackAloneServesNoOldData` and `TestTheManagersDoNotOverruleASecondaryThatHasMore`.

**Cost.** 16 bytes each way. With fio at depth 32, 4 KiB and 30% writes, 15 of 42,000 reads were sent again. With zipf 1.2 it was 1,389 of 78,000. Such a read can land behind the write that it met.

## Put back by a moment

[Hedges](../../design/hedged-reads.md) rely on the managers to find such a process out, and it reports to them once a second. If it forgot less than that, and its partner is silent, they confirm its read.

That was first taken for two faults at once. It is one: the snapshot breaks the primary's connection to its partner, which is then silent to it until a detour is found.
With the partner healthy and in the gateway's reach, a read of 512 KiB gave old data in 14 runs of 20. Small reads were right, since the gateway asks the partner itself.

**Fix.** A primary whose secondary is late leaves the read to its gateway, as it does a small one. The managers stand in only once the gateway cannot hear the secondary either.
`TestAPrimaryThatIsPutBackByAMomentServesNoOldData` then passed 60 runs of 60. A healthy read sends no more messages than before.

| option | what became of it |
| --- | --- |
| The gateway asks the secondary beside every read | Not built. Two more messages for each large read, and each would wait in two servers' queues. |
| The primary waits for its first detour | Not built. A link's patience grows to 250 ms under load, and every hedge would wait for that. |
| Compare the primary's clock with the managers' | Not built. A hypervisor may set the clock right, and safety may not rest on one. |
| **Leave it to the gateway when the secondary is late** | Chosen. |

**What remains** takes a second fault, and is [a limit of the fault model](../../design/what-no-node-can-know.md#one-copy-is-put-back-by-a-moment-and-all-who-know-fall-silent).

A gateway knows of no copy that is about to be counted, so such a unit's primary asked the managers directly, and the put-back alone was enough again. Now its reads wait for the followers
(`TestTheManagersConfirmNoReadThatNeedsALearner`). The price is that a follower which pauses in just that moment holds reads up until it is let go. Naming the learner to the gateway would avoid that, and was not built.

## Closed while the managers answer

Every copy now [tells most managers](../../design/managers-as-witnesses.md) before it acknowledges a write, so they find out a snapshot of any age.
`TestAPrimaryIsPutBackByAMomentWhileAllWhoKnowAreSilent` read old data before. It now gets `EIO` until the partner resumes, and then the new data. That entry has the twins, the tests and the cost.

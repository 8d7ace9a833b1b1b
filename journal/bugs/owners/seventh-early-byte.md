# A write waited for ever for a seventh early byte

Two independent testers (models) found this with no fault at all: fio with 64 jobs on a shared volume, and an owner's write or long `NO_HOLE` zeroing while `nbdinfo` looked at the volume seven times from its host.
The connection stopped for good, and `status` was clean. One of them also found that an idle owner, fenced after five looks, got `EIO` 15 s into its next write.

## Cause

A connection shows life by acknowledging one of the six bytes that begin every reply. One that had been challenged, or had passed for alive on a keepalive, owed such a proof before its next write.
It could be made to owe again while it paid, and the pieces of a zeroing send no reply that would give the bytes back. With none left, the connection's reader waited without a deadline.
And a fenced writer, which must show life before it gets a new generation, could use only the five bytes that the looks had spent.

## Fix

The plan was to split the bytes three ways and bound the wait. But after two other fixes nothing needed the debt:

- Connections to a shared volume are no longer challenged ([late writes on shared volumes](late-writes-on-shared-volumes.md)).
- A sign of life no longer clears an outdated client ([outdated behind a proxy](outdated-behind-a-proxy.md)).

What is left of a wrong "alive" is a read-only export for the one who asked, and no write can be overtaken by that. So the debt is deleted, and the reader never waits for a proof.
Other clients' questions get five bytes. The sixth belongs to a write that needs a new generation, or whose claim is contested. It is sent once, and awaited until the write's deadline.
If the same request must ask again, a keepalive will do, once all that was sent has been acknowledged. The log, and not that proof, is what keeps such a write from landing on another's.

A look from the owner's identity that finds no byte left, while the owner has a request open, still waits for that request's reply, and fails after 15 s.

## Tests

`TestALongZeroingOutlastsAnyNumberOfLooks`, `TestAnIdleOwnerThatLooksHaveFencedWritesAtOnce` and `TestHundredsOfConnectionsOfOneIdentityAreAnsweredAtOnce`, in the simulation.

## Cost

None known. A lock has left the path of each write; that was not measured.
